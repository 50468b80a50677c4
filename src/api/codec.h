#pragma once

/// The NR shared channel's codec (TS 38.212), which needs no pool. `make_format` describes a transport block,
/// `encode_block` and `decode_block` work on whole ones, and `encode` and `Decoder` allocate nothing.

#include "base/error.h"             // IWYU pragma: export
#include "nr/coding/block_codec.h"  // IWYU pragma: export
#include "nr/coding/crc.h"          // IWYU pragma: export
