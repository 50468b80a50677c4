# W3700: the SINR is that before layers are separated

**Status:** mended

**Found by** a model that played PUSCHs through the DU client, on live servers in stretched time.

**How it showed.** Two layers from nearly one direction read 35.0 dB where each had 18.9. A scheduler then picks an MCS at which nothing passes.

**Cause.** The figure was the fitted channel's power over the noise, which is right only for orthogonal layers.

**Fix.** `nr::equalised_sinr` inverts the equaliser's own Gram matrix on up to 12 subcarriers, and gives the SINR that has their mean capacity. The server uses it for a site's measurements, the delivered block and the metrics, and the DU's client for its second measurement. The client now makes that one for every PUSCH of several layers, since the result does not show how far separating them raised the noise of compression. One layer has its old figure.

**Test.** `du.Layers.HaveTheSinrThatIsLeftOnceTheyAreSeparated`.

**Not changed.** One layer's figure is the mean power over the band. With transform precoding on a selective channel, the equaliser leaves less than that.
