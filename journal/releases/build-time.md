# The time of a build

A release build of 0.6.0 took almost 9 minutes on 32 idle cores. The binary crate instantiates the async code of the
libraries, and thin LTO with one codegen unit compiles all of that on one core.

The profile `release` now has cargo's defaults: no LTO across crates, and 16 codegen units. The profile `dist` has the
former settings, for the release archive and the published figures.

Both were built from c11a8ac8 on 32 idle cores, and ran `peak-payments` at 1,200,000/s for 8 s, alternately.

| Profile | Build | Successful payments/s |
|---|---|---|
| `dist` | 367 s | 578,184, 640,600, 638,824 |
| `release` | 127 s | 661,436, 650,669, 686,621 |

So `release` has no measurable cost at saturation. Its lead is no gain: `dist` ran first, without a warm-up, and had more steal. If a repeat agrees, `dist` can go.

## CI

`.ci/run` took 23 minutes with nine stages in sequence. It now builds the tests, builds the previous release without LTO, and runs the linters concurrently. It then runs
`cargo test` beside the tests of the clients, the stores, the upgrade and the reproductions. From a fresh clone of c11a8ac8 that took 823 s, in one run: 351 s for the builds and 472 s for
`cargo test`. Debian's packages and the crates' sources were already on the machine. No stage was dropped.

## Profile-guided optimization

`dist` now has 16 codegen units, and only `scripts/build-optimized` uses it. Its two builds and its training took 334 s on 32 cores, beside two release builds. [The commit path](../node/commit-path.md#the-commit-path-of-070) has the gain.
