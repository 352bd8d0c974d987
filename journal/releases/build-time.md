# The time of a build

A release build of 0.6.0 took almost 9 minutes on 32 idle cores. The binary crate instantiates the async code of the
libraries, and thin LTO with one codegen unit compiles all of that on one core.

The profile `release` now has cargo's defaults: no LTO across crates, and 16 codegen units. The profile `dist` has the
former settings, for the release archive and the published figures.
