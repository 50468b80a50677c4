# H16: an own decoder's exception hangs or aborts run_server, and bad arguments crash the codec

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`decoder_exception_hangs`, `bad_arguments`).

**How it showed.** A throw on core 0 hung the call, and one on core 1 aborted the process. 10 of 10 bad calls crashed, returned or threw the wrong type. Now none does.

**Cause.** No core caught anything, and `encode_block` and `decode_block` checked nothing.

**Fix.** The first exception of any core stops all, and comes out of the call. The codec's two calls check sizes and versions, and a state folder that cannot be one is an `InputError`.

**Test.** `faults.decoders_exception_comes_out_of_the_run_call`, `nr_coding.BlockCodec.RefusesWrongSizesVersionsAndFormats`.

**Cost.** None.
