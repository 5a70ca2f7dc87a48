# The all-to-all against its aims

## Version 0.5.0

Commits `af10882` and `f256b0ee` took turns on one machine of 32 cores (AMD EPYC, family 25), by [this method](../docs/performance.md#method). Between them came several
cards, [turns at pencils](turns.md) and [home cores for lanes](lanes-take-turns.md). Times are in ms, as the median and range of three rounds. *Gain* is the older
commit's time over the newer's, for the medians and for round 3 alone. *Ratio* is the round's best peer's time over ours, and the aim is for its median.
No run had a wrong block, and the preload carried every call.

**Only round 3 was undisturbed.** The older commit was disturbed more, so the gain of the medians flatters the newer. These were the waits for the host's cores,
as a share of the processor time:

| Commit | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| `af10882` | 5.2% | 2.2% | 0.02% |
| `f256b0ee` and the peers | 1.5% | 0.33% | 0.03% |

| Case | `af10882` | `f256b0ee` | Gain | In round 3 | Peer | Its time | Ratio | Aim |
|---|--:|--:|--:|--:|---|--:|---|---|
| main-1024 | 507 (506–519) | 600 (592–616) | 0.85 | 0.85 | movers-spliced | 389 | 0.63 (0.56–0.65) | 0.9, missed |
| scale-1024 | 507 (506–519) | 600 (592–616) | 0.85 | 0.85 | mpich-tcp-leaders | 1,051 | 1.75 (1.73–2.11) | 3.0, missed |
| scale-256 | 37.8 (37.7–47.3) | 37.4 (36.0–50.9) | 1.01 | 1.01 | openmpi-ucx | 62.0 | 1.66 (1.64–1.68) | 2.8, missed |
| load-9000 | 22.4 (21.8–24.4) | 22.6 (21.3–23.3) | 0.99 | 1.03 | openmpi-tcp | 25.4 | 1.11 (1.09–1.19) | 1.25, missed |
| load-1500 | 24.6 (22.1–24.7) | 24.9 (23.9–25.4) | 0.99 | 0.93 | openmpi-tcp | 24.7 | 1.03 (0.96–1.12) | 1.2, missed |
| load-malloc | 28.8 (28.4–29.1) | 25.7 (25.1–39.1) | 1.12 | 1.16 | openmpi-tcp | 23.7 | 0.90 (0.68–0.95) | 0.9, met |
| pencil-32 | 2.20 (1.94–2.29) | 2.01 (1.88–2.40) | 1.09 | 0.96 | openmpi-ucx | 1.75 | 0.87 (0.83–0.88) | 1.05, missed |
| pencil-256-8k | 6.25 (6.09–7.12) | 5.40 (5.23–6.16) | 1.16 | 1.16 | openmpi-ucx | 3.05 | 0.56 (0.50–0.57) | 0.6, missed |
| pencil-256 | 28.4 (26.6–29.6) | 20.7 (19.8–21.1) | 1.37 | 1.26 | openmpi-ucx | 17.8 | 0.90 (0.79–0.95) | 1.0, missed |
| pencil-1024 | 261 (238–376) | 171 (171–178) | 1.53 | 1.39 | openmpi-ucx | 159 | 0.92 (0.91–0.93) | 1.1, missed |
| rails-512k | 166 (165–167) | 82.7 (82.6–82.9) | 2.01 | 2.00 | mpich-ucx | 87.2 | 1.05 (1.05–1.06) | 1.0, met |
| rails-64k | 20.6 (20.4–25.0) | 10.4 (10.4–10.4) | 1.97 | 1.97 | mpich-ucx | 23.0 | 2.21 (2.18–2.21) | 1.9, met |
| link-8k | 1.45 (1.37–1.54) | 1.41 (1.38–1.52) | 1.03 | 0.99 | openmpi-ucx | 1.46 | 1.01 (0.98–1.04) | 1.0, met |
| core-8k | 0.702 (0.525–0.717) | 0.539 (0.533–0.549) | 1.30 | 0.97 | openmpi-tcp | 0.588 | 1.09 (1.00–1.14) | 1.35, missed |
| malloc-1024 | 738 (677–905) | 641 (640–707) | 1.15 | 1.06 | mpich-tcp-leaders | 1,051 | 1.64 (1.60–1.83) | 2.0, missed |
| malloc-256-64k | 322 (276–384) | 282 (271–287) | 1.14 | 0.96 | mpich-ucx | 263 | 0.92 (0.88–0.97) | 1.0, missed |
| malloc-8k | 0.738 (0.676–0.901) | 0.726 (0.693–0.886) | 1.02 | 0.98 | openmpi-tcp | 0.606 | 0.81 (0.80–0.87) | 1.1, missed |
| preload-node | 9.77 (8.15–11.3) | 8.82 (8.27–13.7) | 1.11 | 1.11 | openmpi-tcp | 8.07 | 0.91 (0.81–0.95) | 1.0, missed |
| preload-16x16 | 60.5 (48.5–73.6) | 47.1 (44.7–48.3) | 1.28 | 1.03 | openmpi-ucx | 63.2 | 1.34 (1.33–1.38) | 1.6, missed |

**Four of 19 aims are met.** Two of them, `load-malloc` (0.901) and `link-8k`, have a round below the aim. `main-1024` has our runs of `scale-1024`, and `malloc-1024`
has that case's runs of MPICH.

### Losses against `af10882`

- **`scale-1024` is 18% slower**, and by 17% or more in every round. It was not profiled. Home cores are the suspect, though they lost at most 6% in their own trials on this
  processor. `1c498a71` has narrowed them since, and no undisturbed run has timed that.
- **A whole job of `malloc-1024` takes 20 to 46 s longer**, though its p50 is no worse. Its six steps, with start-up and exit, took 46, 32 and 35 s against 10, 12 and 9.
  There it followed a run of MPICH. In the second run it came first, and took 64, 52 and 46 s against 18, 18 and 10. A job on the library's memory does not show this.
  It is not known in which part of the job the time goes.
- In round 3, `load-1500` was 8% slower, `malloc-256-64k` and `pencil-32` 4%, `core-8k` and `malloc-8k` 3%, and `link-8k` 1%. The medians of `load-1500` and `load-9000` are
  1% slower. In all of these the two commits' ranges overlap.

### A second, disturbed run

`af10882` and `c31c09b7` took turns on another machine of that kind. **All rounds were disturbed**: the waits were 32%, 67% and 15% of the processor time for the older commit,
and 12%, 8.9% and 2.8% for the newer and the peers. So these times show neither a gain nor a loss, and do not settle an aim. Each cell lists the rounds, and a dash is a run
for which time ran out. No run had a wrong block.

| Case | `af10882` | `c31c09b7` | Best peer | Ratio | Aim |
|---|---|---|---|---|---|
| main-1024 | 644, 834, 754 | 621, 610, 640 | 373, 357, 364 | 0.60, 0.59, 0.57 | 0.9, missed |
| scale-1024 | The same | The same | 1,205, 1,096, 1,059 | 1.94, 1.80, 1.66 | 3.0, missed |
| malloc-1024 | 1,078, 1,158, 771 | 729, 959, 791 | 1,711, 1,236, 1,117 | 2.35, 1.29, 1.41 | 2.0, missed |
| main-links | 127, 207, 77.2 | 154, 100, 75.1 | –, 80.4, 72.5 | –, 0.80, 0.97 | 0.93, met in one round |
| main-slow-node | 261, 230, 220 | 227, 222, 221 | 233, 219, 220 | 1.03, 0.99, 1.00 | 0.93, met |
| pencil-preload | 44.4, 27.5, 29.7 | –, 31.4, 20.6 | –, 20.5, 17.8 | –, 0.65, 0.86 | 1.0, missed |
| late-8k | 4.44, 1.10, 2.31 | –, 0.933, 0.916 | –, 0.812, 0.798 | –, 0.87, 0.87 | 1.0, missed |
| free-8k | 1.02, 1.46, 0.779 | –, 0.816, 0.735 | –, 0.641, 0.606 | –, 0.79, 0.82 | 1.35, missed |

## Earlier in version 0.5.0

Commit `407b685` and 0.4.1 (`9e31a9b`) took turns on one machine of 32 cores, by [this method](../docs/performance.md#method). Times are in ms, as the median and range of three
rounds. *Gain* is 0.4.1's median over ours. *Ratio* is the round's best peer's time over ours, and the aim is for its median. No run was disturbed: waits for the host's
cores were at most 0.12% of the processor time.

| Case | 0.4.1 | 0.5.0 | Gain | Peer | Its time | Ratio | Aim |
|---|--:|--:|--:|---|--:|---|---|
| main-1024 | 490 (477–498) | 521 (476–546) | 0.94 | movers-spliced | 327 | 0.63 (0.61–0.69) | 0.9, missed |
| load-9000 | 40.1 (38.3–42.4) | 22.8 (21.6–23.3) | 1.76 | openmpi-tcp | 25.5 | 1.12 (1.10–1.16) | 1.25, missed |
| load-1500 | 45.7 (45.7–49.8) | 24.1 (22.7–25.1) | 1.89 | openmpi-tcp | 26.1 | 1.08 (1.08–1.15) | 1.2, missed |
| load-malloc | 69.6 (68.7–72.4) | 27.6 (26.6–29.8) | 2.52 | mpich-ucx | 23.9 | 0.90 (0.83–0.92) | 0.9, missed |
| pencil-32 | 2.01 (2.00–2.07) | 2.03 (2.02–2.11) | 0.99 | openmpi-tcp | 1.68 | 0.80 (0.79–0.84) | 1.05, missed |
| pencil-256-8k | 15.5 (15.3–15.6) | 6.68 (5.94–7.10) | 2.33 | openmpi-ucx | 3.31 | 0.49 (0.47–0.60) | 0.6, missed |
| pencil-256 | 43.6 (42.3–44.8) | 25.4 (25.2–26.6) | 1.72 | openmpi-ucx | 18.6 | 0.71 (0.70–0.83) | 1.0, missed |
| pencil-1024 | 353 (344–356) | 232 (229–236) | 1.52 | openmpi-ucx | 170 | 0.73 (0.70–0.76) | 1.1, missed |
| pencil-preload | 42.0 (40.7–42.1) | 25.7 (24.9–27.5) | 1.63 | openmpi-ucx | 17.1 | 0.68 (0.62–0.69) | 1.0, missed |
| core-8k | 0.535 (0.535–0.543) | 0.567 (0.502–0.575) | 0.94 | openmpi-tcp | 0.597 | 1.10 (1.05–1.13) | 1.35, missed |
| core-8k-mtu1500 | 0.596 (0.592–0.626) | 0.581 (0.543–0.623) | 1.03 | openmpi-tcp | 0.718 | 1.17 (1.12–1.32) | 1.35, missed |
| late-8k | 0.885 (0.870–0.894) | 0.921 (0.882–0.931) | 0.96 | openmpi-tcp | 0.813 | 0.89 (0.88–0.93) | 1.0, missed |
| scale-256 | 36.3 (35.0–36.9) | 36.5 (35.7–36.5) | 1.00 | openmpi-ucx | 75.3 | 2.11 (1.76–2.26) | 2.8, missed |
| scale-1024 | 490 (477–498) | 521 (476–546) | 0.94 | mpich-tcp-leaders | 1,080 | 2.15 (2.07–2.20) | 3.0, missed |
| malloc-1024 | 947 (917–949) | 754 (651–779) | 1.26 | mpich-tcp-leaders | 1,080 | 1.54 (1.43–1.57) | 2.0, missed |
| malloc-256-64k | 494 (466–506) | 278 (274–282) | 1.77 | mpich-ucx | 273 | 0.99 (0.95–0.99) | 1.0, missed |
| malloc-8k | 0.681 (0.649–0.737) | 0.719 (0.687–0.736) | 0.95 | openmpi-tcp | 0.623 | 0.88 (0.80–0.91) | 1.1, missed |
| preload-node | 12.8 (11.9–14.2) | 8.86 (7.83–8.94) | 1.44 | openmpi-tcp | 8.23 | 0.98 (0.93–0.99) | 1.0, missed |
| preload-16x16 | 78.0 (78.0–79.1) | 48.0 (46.6–48.4) | 1.63 | openmpi-ucx | 64.4 | 1.33 (1.32–1.38) | 1.6, missed |

- **Every aim is missed.** The nearest is `load-malloc`, at 0.899.
- `pencil-1024` has only two rounds of 0.5.0 and its peer, since time ran out.
- `main-1024` has our runs of `scale-1024`, beside the sketch that sends without a copy. `malloc-1024` has that case's runs of MPICH. `core-8k` had one peer.
- Where the gain is between 0.94 and 1.03, the two versions' ranges overlap. `scale-1024` is far below 0.4.0's ratio in the next table, but on this machine 0.4.1 is too.
- `aac45c7` and `38abdc5` came later, and were not timed. They bear on every `malloc`, `preload` and `pencil` case. The second adds system calls to each step.
- The other cases of the next table were not run again.

## Version 0.4.0

Commit `3fc5949`, as medians of three rounds, in ms. A ratio is the peer's time over ours, and *movers* is the sketch.
[Who gets the core](who-gets-the-core.md) has the profiles of the three misses among the `main` cases, and the designs tried. The
other misses were not profiled.

| Case | Landfall | Peer | Its time | Ratio | Aim |
|---|--:|---|--:|---|---|
| main-1024 | 313.097 | movers | 235.382 | 0.74 (0.72–0.84) | 0.85, missed |
| main-256 | 23.781 | landfall@b249408 | 20.387 | 0.93 (0.80–0.94) | 0.95, missed |
| main-256-64k | 163.179 | landfall@b249408 | 180.828 | 1.14 (0.92–1.28) | 0.95 |
| main-32-1m | 32.217 | landfall@b249408 | 23.894 | 0.84 (0.68–0.84) | 0.95, missed |
| main-links | 75.577 | movers | 74.801 | 0.99 (0.94–1.01) | 0.93 |
| main-slow-node | 220.734 | movers | 219.483 | 0.99 (0.99–1.00) | 0.93 |
| main-brinewave | 1.512 | brinewave@b249408 | 1.647 | 1.07 (0.99–1.12) | 0.95 |
| core-8k | 0.339 | openmpi-tcp | 0.561 | 1.65 (0.92–1.76) | 1.35, noisy |
| core-8k-clean | 0.306 | openmpi-tcp | 0.437 | 1.51 (1.43–1.59) | 1.8, missed |
| core-8k-batched | 0.273 | mpich-ucx-leaders | 0.315 | 1.15 (0.97–1.19) | 1.0 |
| core-8k-mtu1500 | 0.356 | openmpi-tcp | 0.631 | 1.61 (1.54–1.87) | 1.35 |
| core-16x2-clean | 0.484 | openmpi-ucx | 0.605 | 1.20 (1.02–1.40) | 1.2, missed |
| core-64k | 2.062 | mpich-ucx | 2.045 | 1.02 (0.96–1.10) | 1.2, missed |
| core-1m | 26.162 | mpich-ucx | 30.638 | 1.17 (1.10–1.33) | 1.45, missed |
| node-8k | 0.086 | openmpi-tcp | 0.157 | 1.78 (1.73–1.83) | 2.0, missed |
| node-1m | 16.237 | openmpi-tcp | 23.529 | 1.43 (1.30–1.52) | 1.5, missed |
| free-8k | 0.521 | openmpi-ucx | 0.544 | 1.04 (0.93–1.15) | 1.35, missed |
| late-8k | 0.846 | openmpi-tcp | 0.739 | 0.88 (0.87–0.89) | 1.0, missed |
| late-256k | 14.874 | openmpi-ucx | 13.669 | 0.92 (0.77–1.01) | 1.05, missed |
| late-16x16 | 36.501 | openmpi-ucx | 77.775 | 2.13 (1.83–2.45) | 2.0 |
| link-8k | 1.365 | openmpi-tcp | 3.240 | 2.37 (2.33–2.38) | 1.0 |
| link-64k | 10.552 | mpich-ucx | 12.529 | 1.18 (1.18–1.19) | 1.05 |
| link-late-64k | 12.364 | openmpi-ucx | 12.251 | 0.99 (0.97–0.99) | 0.95 |
| link-shallow-64k | 10.491 | openmpi-tcp | 14.680 | 1.40 (1.34–1.56) | 1.2 |
| scale-256 | 28.385 | openmpi-ucx | 79.153 | 2.84 (2.48–2.97) | 2.8 |
| scale-1024 | 318.785 | mpich-tcp-leaders | 971.224 | 3.26 (2.85–3.39) | 3.0 |
| malloc-8k | 0.384 | openmpi-tcp | 0.435 | 1.12 (1.10–1.27) | 1.1 |
| malloc-256k | 10.139 | mpich-ucx | 10.988 | 1.04 (0.97–1.14) | 1.0 |
| preload-8k | 0.397 | openmpi-ucx | 0.466 | 1.17 (1.15–1.18) | 1.0 |
| preload-256k | 10.707 | openmpi-ucx | 9.981 | 0.93 (0.78–1.04) | 1.0, missed |
| preload-node | 8.118 | openmpi-tcp | 5.855 | 0.68 (0.64–0.74) | 1.0, missed |
| preload-16x16 | 45.382 | openmpi-ucx | 65.842 | 1.45 (1.44–1.51) | 2.3, missed |

An earlier pass, on code that differed by a few small fixes, was worse: 0.72 for main-1024, 0.80 for main-256, 0.93 for main-256-64k and
0.68 for main-32-1m. It had 3.09 for scale-1024 and 3.03 for scale-256.

Against 0.3.0, where the aim is no loss. For the one miss, seven earlier rounds gave 0.429 against 0.430.

| Case | Landfall | Peer | Its time | Ratio | Aim |
|---|--:|---|--:|---|---|
| core-8k | 0.317 | landfall@a94df96 | 0.374 | 1.13 (1.07–1.29) | 0.92 |
| core-8k-clean | 0.319 | landfall@a94df96 | 0.305 | 1.01 (0.95–1.03) | 0.92 |
| core-8k-batched | 0.278 | landfall@a94df96 | 0.304 | 1.03 (1.03–1.20) | 0.92 |
| core-8k-mtu1500 | 0.460 | landfall@a94df96 | 0.414 | 0.90 (0.84–1.03) | 0.92, missed |
| core-16x2-clean | 0.476 | landfall@a94df96 | 0.474 | 1.00 (0.95–1.36) | 0.92 |
| core-64k | 2.802 | landfall@a94df96 | 2.734 | 0.94 (0.82–1.06) | 0.92 |
| core-1m | 30.897 | landfall@a94df96 | 33.546 | 1.05 (0.92–1.09) | 0.92 |
| node-8k | 0.086 | landfall@a94df96 | 0.094 | 1.09 (1.02–1.12) | 0.92 |
| node-1m | 15.612 | landfall@a94df96 | 15.776 | 1.00 (0.85–1.02) | 0.92 |
| free-8k | 0.566 | landfall@a94df96 | 0.597 | 1.05 (0.90–1.17) | 0.92 |
| late-8k | 0.899 | landfall@a94df96 | 0.889 | 0.99 (0.93–1.10) | 0.92 |
| late-256k | 16.496 | landfall@a94df96 | 16.269 | 0.95 (0.92–1.02) | 0.92 |
| late-16x16 | 38.803 | landfall@a94df96 | 50.562 | 1.29 (1.27–1.34) | 0.92 |
| link-8k | 1.443 | landfall@a94df96 | 1.410 | 0.97 (0.94–1.04) | 0.92 |
| link-64k | 10.760 | landfall@a94df96 | 10.541 | 0.98 (0.97–0.99) | 0.92 |
| link-late-64k | 12.917 | landfall@a94df96 | 13.181 | 1.02 (0.96–1.05) | 0.92 |
| link-shallow-64k | 10.550 | landfall@a94df96 | 10.522 | 0.99 (0.99–1.05) | 0.92 |
| malloc-8k | 0.457 | landfall@a94df96 | 0.470 | 1.06 (1.00–1.07) | 0.92 |
| malloc-256k | 9.499 | landfall@a94df96 | 9.465 | 1.00 (0.97–1.00) | 0.92 |
| preload-8k | 0.386 | preload@a94df96 | 0.385 | 0.98 (0.82–1.12) | 0.92 |
| preload-256k | 10.277 | preload@a94df96 | 10.681 | 1.07 (0.96–1.18) | 0.92 |
| preload-node | 6.799 | preload@a94df96 | 7.946 | 1.13 (1.00–1.47) | 0.92 |
| preload-16x16 | 47.448 | preload@a94df96 | 47.321 | 1.05 (0.88–1.28) | 0.92 |

On a steady machine, the p50 of three runs in turn:

| Case | 0.4.0 | 0.3.0 |
|---|---|---|
| 64×16, 8 KiB | 514, 522, 478 | 721, 749, 741 |
| The same, with offload off | 651, 671, 666 | 931, 934, 876 |
| 16×16, 8 KiB | 36.5, 36.3, 35.5 | 43.9, 44.0, 43.5 |
| 16×16, 64 KiB | 239, 241, 255 | 389, 384, 377 |
| 4×8, 8 KiB | 0.491, 0.501, 0.458 | 0.540, 0.544, 0.569 |
| 13×11, 5,000 bytes | 10.6, 10.7, 10.4, but p99 17 to 21 | 11.8, 11.8, 12.0, with p99 13 to 14 |
| 23×7, 20,001 bytes, MTU 1,500 | 38.6, 40.5, 38.9 | 43.5, 44.1, 44.4 |
| 37×13, 3,333 bytes, MTU 4,000 | 55.3, 60.0, 59.0 | 77.3, 76.5, 79.7 |

On 64 machines, in turn, at `ff81032`. The aim is within 10% of the sketch, by the median of the pairs.

| Ranks | 0.4.0 | The sketch | Pairs | MPICH | 0.1.0, a few minutes later |
|---|---|---|---|---|---|
| 16 | 710, 689, 774, 670, 608 | 675, 587, 655, 600, 577 | 12% slower, missed | 1,480, 1,830, 1,540 | 1,074, 1,119, 1,156 |
| 8 | 183, 185, 172, 188, 187 | 168, 169, 165, 173, 183 | 9% slower | 374, 367, 395 | 467, 467, 507 |

## Before version 0.4.0

On other machines, 64×16 took 709 against the sketch's 651 and 0.3.0's 1,009, and 64×8 took 195 against 192 and 296.

Commit `0c63949`, as medians of three rounds, in ms. A ratio is the peer's time over ours, and *movers* is the sketch.
[blocks-are-puts](blocks-are-puts.md#where-the-time-still-goes) has the profile of the misses at 64×16 and 16×16. That of 1 MiB at 4×8 was
not profiled: 0.3.0 misses it alike, and lanes were no faster. A short build ran beside the first round of the first row.

| Case | Landfall | Peer | Its time | Ratio | Aim |
|---|--:|---|--:|---|---|
| main-1024 | 310.889 | movers | 243.819 | 0.76 (0.75–0.78) | 0.85, missed |
| main-256 | 22.991 | landfall@b249408 | 20.250 | 0.88 (0.81–1.08) | 0.95, missed |
| main-256-64k | 148.174 | landfall@b249408 | 172.082 | 1.12 (0.95–1.17) | 0.95 |
| main-32-1m | 38.439 | landfall@b249408 | 28.116 | 0.75 (0.73–0.75) | 0.95, missed |
| main-links | 76.764 | movers | 76.943 | 1.00 (0.96–1.02) | 0.93 |
| main-slow-node | 221.735 | movers | 219.208 | 0.99 (0.98–1.00) | 0.93 |
| main-brinewave | 1.559 | brinewave@b249408 | 1.612 | 1.00 (0.98–1.08) | 0.95 |
| scale-1024 | 339.080 | mpich-tcp-leaders | 1013.541 | 2.98 (2.85–3.37) | 3.0, missed |
| scale-256 | 22.877 | openmpi-ucx | 81.666 | 3.15 (3.11–3.66) | 2.8 |
| core-8k | 0.398 | openmpi-tcp | 0.553 | 1.39 (1.29–1.62) | 1.35 |
| core-8k-clean | 0.307 | openmpi-tcp | 0.525 | 1.71 (1.40–1.87) | 1.8, missed |
| core-8k-batched | 0.311 | mpich-ucx-leaders | 0.314 | 1.01 (0.82–1.08) | 1.0 |
| core-8k-mtu1500 | 0.376 | openmpi-tcp | 0.621 | 1.70 (1.39–1.77) | 1.35 |
| core-64k | 2.132 | mpich-ucx | 2.225 | 1.03 (1.02–1.04) | 1.2, missed |
| core-1m | 30.370 | mpich-ucx-put | 33.379 | 1.10 (1.06–1.30) | 1.45, missed |
| node-8k | 0.093 | openmpi-tcp | 0.156 | 1.62 (1.39–1.90) | 2.0, missed |
| node-1m | 10.897 | openmpi-tcp | 19.055 | 1.81 (1.13–1.96) | 1.5, noisy |
| late-8k | 0.858 | openmpi-tcp | 0.788 | 0.93 (0.86–0.93) | 1.0, missed |
| malloc-8k | 0.384 | openmpi-ucx | 0.543 | 1.41 (1.10–1.50) | 1.1 |
| malloc-256k | 10.052 | openmpi-ucx | 10.370 | 1.01 (0.99–1.07) | 1.0 |
| preload-8k | 0.399 | openmpi-tcp | 0.534 | 1.30 (1.27–1.43) | 1.0 |
| link-64k | 10.845 | mpich-ucx | 13.061 | 1.20 (1.18–1.22) | 1.05 |

Against 0.3.0, where the aim is no loss. The three misses are small steps that ranks drive, and each range reaches 1.

| Case | Landfall | Peer | Its time | Ratio | Aim |
|---|--:|---|--:|---|---|
| core-8k | 0.343 | landfall@a94df96 | 0.358 | 0.99 (0.94–1.14) | 0.92 |
| core-8k-clean | 0.334 | landfall@a94df96 | 0.309 | 0.92 (0.86–1.11) | 0.92 |
| core-8k-batched | 0.334 | landfall@a94df96 | 0.326 | 0.98 (0.89–1.01) | 0.92 |
| core-8k-mtu1500 | 0.454 | landfall@a94df96 | 0.421 | 0.92 (0.84–1.01) | 0.92, missed |
| core-16x2-clean | 0.548 | landfall@a94df96 | 0.488 | 0.96 (0.88–1.01) | 0.92 |
| core-64k | 2.668 | landfall@a94df96 | 2.402 | 0.90 (0.78–1.07) | 0.92, missed |
| core-1m | 27.442 | landfall@a94df96 | 30.216 | 1.00 (0.99–1.12) | 0.92 |
| node-8k | 0.094 | landfall@a94df96 | 0.093 | 0.99 (0.89–1.12) | 0.92 |
| node-1m | 13.434 | landfall@a94df96 | 13.586 | 1.01 (0.96–1.11) | 0.92 |
| free-8k | 0.548 | landfall@a94df96 | 0.536 | 0.96 (0.88–1.15) | 0.92 |
| late-8k | 0.855 | landfall@a94df96 | 0.844 | 0.98 (0.96–1.02) | 0.92 |
| late-256k | 15.238 | landfall@a94df96 | 15.207 | 1.00 (0.98–1.11) | 0.92 |
| late-16x16 | 36.804 | landfall@a94df96 | 52.864 | 1.43 (1.40–1.62) | 0.92 |
| link-8k | 1.361 | landfall@a94df96 | 1.369 | 1.01 (0.98–1.04) | 0.92 |
| link-64k | 10.737 | landfall@a94df96 | 10.516 | 0.98 (0.92–0.99) | 0.92 |
| link-late-64k | 13.053 | landfall@a94df96 | 12.815 | 0.97 (0.96–0.99) | 0.92 |
| link-shallow-64k | 11.375 | landfall@a94df96 | 10.508 | 0.93 (0.90–0.93) | 0.92 |
| malloc-8k | 0.354 | landfall@a94df96 | 0.365 | 1.04 (1.02–1.14) | 0.92 |
| malloc-256k | 10.098 | landfall@a94df96 | 9.952 | 0.99 (0.85–1.04) | 0.92 |
| preload-8k | 0.431 | preload@a94df96 | 0.409 | 0.83 (0.82–1.05) | 0.92, missed |
| preload-256k | 8.693 | preload@a94df96 | 8.359 | 0.96 (0.86–1.17) | 0.92 |
| preload-node | 6.989 | preload@a94df96 | 7.590 | 1.02 (1.01–1.16) | 0.92 |

Not run: 64×16 with offload off, preload-16x16, and beside MPI the cases that only the second table has.

## Version 0.3.0

**Problem.** The earlier figures, at the end of this page, came mostly from ranks that enter together and share
cores. Models have a core for each rank, late ranks, slow links and ordinary memory. So 25 cases each got an
aim: the best MPI's time over ours. **3 of the 25 meet their aim.**

### Every run

Commit `a6c3619`, in three rounds, with `b249408` before each. A figure is p50/p99 in ms, or mean/p99 where
ranks run free. A dash is a run that gave no figure. No run had a wrong block. An aim counts as met only if
the rounds' ratios differ by at most 1.6 times.

| Case | Steps | Landfall | MPI | Ratios | Aim | `b249408` |
|---|--:|---|---|---|---|---|
| 4×8, 8 KiB | 1000 | 0.548/1.16, 7.199/14.9, 0.582/2.94 | Open MPI, TCP: 0.623/1.25, 1.086/28.2, 0.633/1.82 | 1.14, 0.15, 1.09 | 1.35, missed | 0.666/1.43, 0.634/1.12, 0.663/2.23 |
| 4×8, 8 KiB, `none` | 1000 | 0.504/1, 5.97/14.4, 0.495/1.48 | Open MPI, TCP: 0.63/1.32, 1.109/40.6, 0.656/2.29 | 1.25, 0.19, 1.33 | 1.8, missed | 0.656/1.93, 0.904/2.41, 0.626/1.76 |
| 4×8, 8 KiB, `none`, batched peer | 1000 | 0.51/1.18, 3.927/12.9, 0.497/3.12 | MPICH, UCX, batched: 0.657/1.44, 0.722/7.58, 0.616/2.58 | 1.29, 0.18, 1.24 | 1.0, noisy | as above |
| 4×8, 8 KiB, MTU 1,500 | 1000 | 0.628/1.32, 0.93/9.79, 0.666/2.2 | Open MPI, TCP: 0.717/1.67, 0.832/26.3, 0.686/2.59 | 1.14, 0.89, 1.03 | 1.35, missed | 0.743/1.7, 0.652/0.925, 0.708/1.77 |
| 16×2, 8 KiB, `none` | 500 | 0.7/1.26, 1.263/11.5, 0.598/1.41 | Open MPI, UCX: 0.718/1.28, 0.871/6.21, 0.707/1.72 | 1.03, 0.69, 1.18 | 1.2, missed | 0.974/2.03, 0.904/1.43, 0.932/3.04 |
| 4×8, 64 KiB | 200 | 3.543/5.63, 4.513/12.1, 3.395/5.28 | Open MPI, UCX: 3.392/4.38, 6.83/52.6, 3.248/6.1 | 0.96, 1.51, 0.96 | 1.2, missed | 4.222/6.96, 4.174/5.17, 4.476/6.6 |
| 4×8, 1 MiB | 15 | 57.4/68, 53.6/65.5, 56.32/61.4 | MPICH, UCX, `MPI_Put`: 58.81/64.1, 56.68/58.7, 57.67/62.9 | 1.02, 1.06, 1.02 | 1.45, missed | 45.7/59.1, 48.28/56.2, 49.53/52.8 |
| 1×32, 8 KiB | 1000 | 0.207/0.729, 0.173/0.965, 0.173/0.681 | Open MPI, TCP: 0.316/0.637, 0.331/1.17, 0.324/1.5 | 1.53, 1.91, 1.87 | 2.0, missed | 0.644/1.79, 0.6/1.12, 0.457/1.43 |
| 1×32, 1 MiB | 15 | 22.77/25.1, 21.8/24.8, 21.7/25.3 | Open MPI, TCP: 31.01/34.8, 30.34/31.7, 31.12/32.1 | 1.36, 1.39, 1.43 | 1.5, missed | 27.28/30.6, 25.46/302, 24.73/28.1 |
| 4×8, 8 KiB, nobody late | 1000 | 0.676/1.33, 0.759/1.93, 0.741/1.47 | Open MPI, TCP: 0.713/3, 0.601/1.61, 0.675/2.16 | 1.05, 0.79, 0.91 | 1.35, missed | 0.852/2.05, 0.944/4.53, 0.774/1.82 |
| 4×8, 8 KiB, 0.5 ms late | 1000 | 0.925/1.43, 0.921/1.5, 0.952/1.88 | Open MPI, TCP: 0.784/1.29, 0.826/2.38, 0.837/2.22 | 0.85, 0.90, 0.88 | 1.0, missed | 1.623/5.5, 1.306/2, 1.337/3.21 |
| 4×8, 256 KiB, 8 ms late | 60 | 23.37/42.9, 22.33/24, 22.54/27.5 | Open MPI, UCX: 21.42/47.9, 22.05/33.1, 22.43/30.9 | 0.92, 0.99, 1.00 | 1.05, missed | 25.64/31.2, 27.56/40.1, 25.68/34.4 |
| 16×16, 8 KiB, 20 ms late | 20 | 67.02/117, –, 64.39/109 | Open MPI, UCX: 91.86/250, –, 83.17/175 | 1.37, 1.29 | 2.0, missed | 65.95/85.2, 66.01/83, 65.51/81.4 |
| 4×8, 8 KiB, 10 Gbit/s | 500 | 1.383/2.62, 1.394/2.67, 1.411/2.73 | Open MPI, TCP: 1.433/2.17, 1.402/2.68, 1.419/3.89 | 1.04, 1.01, 1.01 | 1.85, missed | 1.603/2.65, 1.611/2.74, 1.644/3.3 |
| 4×8, 64 KiB, 10 Gbit/s | 80 | 10.48/15.6, 10.46/13.5, 10.47/12 | MPICH, UCX: 11.95/13.9, 11.91/15.1, 12/16.6 | 1.14, 1.14, 1.15 | 1.05, met | 11.78/21.5, 11.62/21.7, 11.76/21.8 |
| 4×8, 64 KiB, 10 ms late, 10 Gbit/s | 80 | 13/13.6, 12.98/15.5, 13.16/15 | MPICH, UCX: 12.49/19.5, 12.41/23.1, 12.86/30.4 | 0.96, 0.96, 0.98 | 0.95, met | 23.97/33, 23.57/39.5, 23.85/34 |
| 4×8, 64 KiB, 4 MiB queue, 10 Gbit/s | 40 | 10.44/10.7, 10.42/14.7, 10.9/16.9 | Open MPI, TCP: 13.92/262, 14.29/261, 14.75/261 | 1.33, 1.37, 1.35 | 1.2, met | 11.37/15.1, 11.54/15, 11.55/14.9 |
| 16×16, 8 KiB | 20 | 40.74/45.4, 43.44/53.6, 41.49/46.8 | Open MPI, UCX: 62.37/124, 71.21/123, 82.62/173 | 1.53, 1.64, 1.99 | 3.2, missed | 35.36/47.6, 38.13/46.2, 35.23/49.5 |
| 64×16, 8 KiB | 5 | 763.5/784, –, 681.5/701 | MPICH, TCP, batched: 1067/1190, –, 1051/1110 | 1.40, 1.54 | 2.8, missed | 618.4/668, 1328/1900, – |
| 4×8, 8 KiB, `malloc` | 500 | 0.626/1.04, –, 0.718/2.41 | Open MPI, TCP: 0.537/2, –, 0.637/2.73 | 0.86, 0.89 | 1.1, missed | 0.935/2.21, 0.945/1.71, 0.979/3.4 |
| 4×8, 256 KiB, `malloc` | 60 | 16.77/21, –, 16.82/23.9 | Open MPI, UCX: 14.28/15.3, –, 13.71/15.8 | 0.85, 0.82 | 1.0, missed | 29.3/33.7, 31.93/36.3, 29.36/34.8 |
| 4×8, 8 KiB, preloaded | 500 | 0.695/3.14, –, 0.694/2.55 | Open MPI, UCX: 0.565/0.812, –, 0.624/1.39 | 0.81, 0.90 | 1.0, missed | 2.843/13.1, 2.551/11.8, 2.551/11.9 |
| 4×8, 256 KiB, preloaded | 60 | 16.38/28.5, –, 15.46/30.7 | Open MPI, UCX: 13.46/20.9, –, 14.06/17.7 | 0.82, 0.91 | 1.0, missed | 42.97/51.9, 40.67/47.4, 40.22/51.5 |
| 1×32, 256 KiB, preloaded | 60 | 11.9/18.2, –, 12.04/17.1 | Open MPI, TCP: 7.49/9.78, –, 7.772/12.1 | 0.63, 0.65 | 1.0, missed | 22.48/25.5, 23.86/38.7, 23.19/27.9 |
| 16×16, 8 KiB, preloaded | 20 | 68.33/110, –, 59.09/61.9 | Open MPI, UCX: 72.21/109, –, 63.8/123 | 1.06, 1.08 | 2.3, missed | 83.36/97.3, 86.07/350, 69.99/85.3 |

The slower peers, which ran only in the first round:

| Case | Peer | Run |
|---|---|---|
| 4×8, 8 KiB | Open MPI, UCX | 0.659/1.28 |
| 4×8, 8 KiB, `none` | Open MPI, UCX | 0.648/1.84 |
| 4×8, 8 KiB, MTU 1,500 | Open MPI, UCX | 0.735/1.23 |
| 16×2, 8 KiB, `none` | Open MPI, TCP | 0.766/1.76 |
| 4×8, 64 KiB | MPICH, UCX | 3.526/5.69 |
| 4×8, 1 MiB | MPICH, UCX | 58.88/62.6 |
| 4×8, 8 KiB, nobody late | Open MPI, UCX | 0.731/1.82 |
| 4×8, 8 KiB, 0.5 ms late | Open MPI, UCX | 0.894/2.81 |
| 4×8, 256 KiB, 8 ms late | MPICH, UCX | 21.53/34.3 |
| 16×16, 8 KiB, 20 ms late | MPICH, TCP, batched | 205.2/259 |
| 4×8, 8 KiB, 10 Gbit/s | Open MPI, UCX | 1.482/2.15 |
| 4×8, 64 KiB, 10 Gbit/s | Open MPI, TCP | 13.09/21.7 |
| 4×8, 64 KiB, 10 ms late, 10 Gbit/s | Open MPI, UCX | 12.64/21.2 |
| 4×8, 8 KiB, `malloc` | Open MPI, UCX | 0.593/1.17 |
| 4×8, 256 KiB, `malloc` | MPICH, UCX | 14.3/17.8 |
| 4×8, 8 KiB, preloaded | Open MPI, TCP | 0.605/0.912 |
| 4×8, 256 KiB, preloaded | Open MPI, TCP | 14.23/16.2 |

Brinewave at 4×8 over loopback, 2,000 steps, in steps a second. All twelve runs gave the hash `f08373bc2a847285`.

| Profile | `a6c3619` | `b249408` |
|---|---|---|
| `jitter` | 408, 422, 391 | 509, 496, 524 |
| `none` | 439, 168, 343 | 505, 376, 523 |

## What went wrong

- **Three cases are slower than `b249408`**, each outside its range: Brinewave by 20% in steps a second, and
  the aligned step by 17% at 16×16 and by 17% at 4×8 with 1 MiB. The causes were not looked for in these runs.
- **The second round was disturbed.** The cores waited 189 s for the host, against 9 and 33 s in the other two.
  The round ran out of time before eight cases. Its figures are kept. In its first three cases Landfall's p50
  rose 8 to 13 times and MPI's less than twice, though MPI's p99 rose to as much as 41 ms. The two ran one after
  the other, so this suggests, and does not show, that Landfall suffers more from stolen cores.
- At 64×16 the three runs of `b249408` gave 618 ms, 1,328 ms, and nothing within a limit of 30 s, so no gain is stated.
- The cases at 16×16 ran 20 steps instead of 30, to save time.
- The aim at 10 Gbit/s and 8 KiB cannot be met here: MPI is within 13% of the links' 1.26 ms.

## The earlier figures

These describe the code before ranks moved their own blocks, on a faster machine. Its plot and data,
`docs/performance.png`, `benchmarks/alltoall/results.csv` and `benchmarks/collectives.csv`, are in commit `b249408`.

A step's time is that of its slowest rank, with the ready phase and the commit included, checksums on,
the default `jitter` profile, and every byte checked. No run had a wrong block. Unless a section says
otherwise, a cell is the median and range, in ms, of the p50 of three runs (five up to 128 ranks) that
alternated with the peer's. See the [method](#its-method), and [64 separate machines](../docs/performance-machines.md).

### The all-to-all on one machine

| Nodes × ranks | Block | Landfall | Best MPI | Which | Ratio | Aim |
|---|---|---|---|---|---|---|
| 64×16 | 8 KiB | 324 (308–325) | 865 (771–913) | MPICH, batched by node | **2.7** | 2.5 |
| 16×16 | 8 KiB | 19.0 (18.4–19.7) | 63.7 (63.3–64.0) | Open MPI, UCX | **3.3** | 2.5 |
| | | | 43.5 (40.5–43.7) | MPICH, batched by node | **2.3** | 1.7 |
| 16×16 | 8 KiB, MTU 1,500 | 23.4 (21.0–24.3) | 67.2 (65.4–72.6) | Open MPI, UCX | **2.9** | 2 |
| 16×16 | 64 KiB | 109 (109–113) | 178 (177–195) | MPICH, UCX | **1.6** | 1.3 |
| 8×16 | 8 KiB | 6.51 (6.26–7.96) | 13.7 (13.1–14.7) | Open MPI, UCX | **2.1** | |
| 4×8 | 8 KiB | 0.370 (0.325–0.543) | 0.460 (0.416–0.478) | Open MPI, TCP | 1.24 | 1.3, missed |
| 8×4 | 8 KiB | 0.453 (0.403–0.475) | 0.530 (0.478–0.554) | Open MPI, UCX | 1.17 | 1.3, missed |
| 4×8 | 64 KiB | 1.98 (1.81–2.25) | 2.06 (1.96–2.35) | Open MPI, UCX | 1.04 | 1.3, missed |
| 4×8 | 1 MiB | 26.5 (24.4–30.4) | 33.6 (33.2–35.2) | MPICH, UCX | 1.27 | 1.3, missed |

The first row's three pairs of runs gave from 2.4 to 3.0. In each 4×8 row, one pair of the five went to
MPI. A byte takes 6% longer at 1,024 ranks than at 256.

The *ceiling* is a bare UDP sender with checksums. It moves only the bytes between nodes, with no ranks,
tree or streaming stores, and gives a mean.

| Nodes × ranks | Block | Ceiling | Landfall's share of its rate | Landfall with offload off |
|---|---|---|---|---|
| 16×16 | 8 KiB | 20.5 (20.2–21.6) | 108% | 33.1 (31.2–34.8) |
| 16×16 | 8 KiB, MTU 1,500 | | | 109 (106–116) |
| 4×8 | 8 KiB | 0.27 (0.23–0.27) | 73% | 0.482 (0.468–0.521) |
| 4×8 | 1 MiB | 30.3 (25.5–30.6) | 114% | 24.5 (22.9–27.2) |

#### The four misses

With a core for each rank, MPI loses nothing to scheduling, and both sides pay the same limit: the
kernel clears a page and copies twice for every byte, between cores that often share no cache. The
ceiling itself is only 1.7 times MPI at 8 KiB, and 1.1 times at 1 MiB.

| Block | Where the time goes |
|---|---|
| 8 KiB | About 0.1 ms each in the kernel's sending and in receiving, 0.1 ms in two passes of the tree, which MPI does not make, and 0.045 ms in the profile's delays. |
| 1 MiB | Of the lanes' working time, 40% is the kernel's clearing and copying, 30% the checksums with the first read of the source, and 20% the stores into the heap. |

At 64 KiB a byte costs a fifth more than at 1 MiB, and lanes gain nothing by sharing so short a step.
[Sending without a copy, receiving into the heap, a fused checksum, io_uring](data-path.md) and
[readiness without the tree](tree.md) were built and closed none of these gaps.

### Under other conditions

16×16 at 8 KiB, against the 19.0 ms above.

| Condition | Step | Change |
|---|---|---|
| `--network none` | 19.5 (18.2–19.9) | None. At 4×8 it is 0.324 (0.305–0.334), so there the default costs 14%, and misses its aim of 5%. |
| `--network jitter,loss=1%` | 19.9 (19.4–21.7) | +5% |
| `--socket-buffer 212992`, the limit of an untuned Linux | 20.8 (20.7–23.0) | +9% |

Without loss, none of 4.5 million datagrams a run was resent.

**The tail is above its aim of 1.5 times the median, and so is MPI's.** In three runs of 1,000 steps p99
was 1.6, 1.7 and 1.9 times p50 (29.7 to 35.0 ms against 18.3 to 18.7). Between them Open MPI's was 1.9 times
(124 against 64.9 ms). This machine stops a core for over 5 ms about once a second, even under a bare
counting loop, and a step waits for all 32.

### Thirty steps a second

| On this machine, 8 KiB a pair, single runs | Largest job that holds it |
|---|---|
| The exchange alone | 352 ranks (16×22): 31.4 ms |
| Brinewave, with its transforms and checks | 128 ranks: 35 steps a second as 8×16, and 40 as 16×8. 160 ranks make 27. |

At 64×16 each node sends 132 MB a step with 8 KiB blocks, so 30 steps a second need **32 Gbit/s** a node
in each direction. With 1 MiB blocks they need **4.1 Tbit/s**.

### Through each interface

8 KiB blocks, three runs. The programs are `landfall bench`, `c_step_loop`, `fortran_step_loop`, and the
same loop on `shmem_alltoall64`.

| Nodes × ranks | C++ | C | Fortran | OpenSHMEM |
|---|---|---|---|---|
| 4×8 | 0.332 (0.325–0.363) | 0.337 (0.315–0.353) | 0.335 (0.328–0.338) | 0.336 (0.326–0.354) |
| 16×16 | 18.0 (17.5–18.9) | 18.1 (16.9–21.0) | 17.8 (17.3–18.3) | 18.0 (17.9–18.3) |

An unmodified MPI program at 16×16, on Open MPI 4.1 over TCP:

| | Step | Ratio |
|---|---|---|
| MPI alone | 85.3 (80.2–99.0) | |
| Preloaded, buffers from `MPI_Alloc_mem` | 25.7 (24.7–26.5) | 3.3 |
| Preloaded, buffers from `malloc`, which are copied in and out | 43.1 (41.1–43.3) | 2.0 |

At 4×8, with a core for each rank, **preloading is slower than MPI alone**: 1.56 against 0.49 ms at 8 KiB,
and 22.8 against 10.4 at 256 KiB, in single runs.

### Every collective

Landfall / Open MPI over UCX in ms, and their ratio. These are **single runs** of `benchmarks/matrix.py`,
with sizes from a seed that was not used for tuning.

| Operation | 4×8, 8 KiB | 4×8, 32 KiB | 16×16, 8 KiB | 16×16, 32 KiB |
|---|---|---|---|---|
| `alltoallv` | 0.427 / 0.571: 1.3 | 1.11 / 1.05: 0.94 | 28.6 / 89.7: **3.1** | 66.5 / 147: **2.2** |
| `alltoallv --skew` | 0.446 / 0.708: 1.6 | 1.58 / 2.88: 1.8 | 34 / 124: **3.6** | 105 / 295: **2.8** |
| `alltoallv --density 0.1` | 0.194 / 0.0684: 0.35 | 0.287 / 0.0953: 0.33 | 6.13 / 9.25: 1.5 | 11.5 / 14.3: 1.2 |
| `allgather` | 0.257 / 0.59: **2.3** | 0.431 / 2.2: **5.1** | 6.6 / 15.5: **2.4** | 16.9 / 49.2: **2.9** |
| `allgatherv --skew` | 0.284 / 0.439: 1.5 | 0.594 / 1.51: **2.5** | 7.49 / 52.8: **7.1** | 18.2 / 126: **6.9** |
| `scatter` | 0.206 / 0.156: 0.76 | 0.339 / 0.418: 1.2 | 1.79 / 1.73: 0.97 | 2.5 / 3.24: 1.3 |
| `scatterv --skew` | 0.243 / 0.419: 1.7 | 0.375 / 0.599: 1.6 | 2.03 / 4.65: **2.3** | 3.41 / 5.6: 1.6 |
| `gather` | 0.184 / 0.101: 0.55 | 0.24 / 0.421: 1.8 | 1.46 / 1.6: 1.1 | 2.45 / 4.24: 1.7 |
| `gatherv --skew` | 0.185 / 0.0752: 0.41 | 0.243 / 0.242: 1.00 | 1.85 / 1.24: 0.67 | 2.42 / 4.58: 1.9 |
| `broadcast` | 0.125 / 0.0622: 0.50 | 0.168 / 0.119: 0.71 | 1.43 / 0.282: 0.20 | 1.44 / 0.485: 0.34 |
| `allreduce` | 0.31 / 0.139: 0.45 | 0.407 / 0.276: 0.68 | 3.52 / 0.758: 0.22 | 4.18 / 1.33: 0.32 |
| `barrier` | 0.0438 / 0.0379: 0.87 |  | 0.772 / 0.377: 0.49 |  |

Landfall loses where there is little data. A rooted or sparse exchange still takes two passes of the
tree, so that all ranks get one verdict, where MPI lets a rank go once its own part is done. A
`broadcast` is not relayed, and an `allreduce` of these sizes is two exchanges.

A sparse exchange pays for its blocks and the tree: at 16×16 and 8 KiB, `alltoallv` with 1% of its pairs
takes 2.2 ms. With spare cores a plan hides 99% of its exchange behind computing
(`landfall bench alltoall --nodes 4 --ranks-per-node 2 --block 1m --plan --compute 20ms`, three runs).

### Against 0.1.0

On another 32-core AMD EPYC virtual machine, of an older generation, with the two versions in turn.

| Nodes × ranks | Block | 0.1.0 | Now | Gain |
|---|---|---|---|---|
| 4×8 | 8 KiB | 1.79 (1.77–1.83) | 0.712 (0.696–0.730) | 2.5× |
| 4×8 | 64 KiB | 6.52 (6.43–6.92) | 4.61 (4.59–4.94) | 1.4× |
| 4×8 | 1 MiB | 57.9 (55.0–58.1) | 49.9 (49.0–50.9) | 1.16× |
| 16×16 | 8 KiB | 39.5 (39.2–39.9) | 34.5 (34.5–35.5) | 1.14× |
| 16×16 | 8 KiB, 1% loss | 56.6 (51.8–61.3) | 36.1 (36.0–36.5) | 1.6× |

### Its method

One 32-core AMD EPYC virtual machine with 125 GB and Linux 7.3. Its speed drifts by up to 2×, so compare
figures only within a table. Landfall's nodes talk over loopback UDP:

```sh
build/bin/landfall bench alltoall --nodes 16 --ranks-per-node 16 --block 8KiB --steps 60 --json
```

The peers are Open MPI 5.0 and MPICH 5.0, in [the same loop](../docs/benchmarks.md). Each of their nodes is a
network namespace with its own shared memory, on a bridge of MTU 65,535, which costs them about 8% more
than loopback. They are tuned: ranks pinned, Reno, UCX segments of 128 KiB, and yielding or sleeping when
ranks outnumber cores. *Batched by node* is MPICH's composition that gathers a node's blocks into larger
messages, which Landfall does not do. Each row names the best of the one or two peers that had won that
case in a wider survey.

## After the bound on a node's incoming bytes

a63aaf1 bounds what is on its way to a node, to keep P7 ([slow nodes](slow-nodes.md)). At 16×16 the first
flight then no longer holds a step, and every stream waits for a grant. We kept it, since a false failure
is worse. p50 in ms, in turn, on a quiet machine:

| | b249408 | 0.2.0 | fd4c1c6 | MPI |
|---|---|---|---|---|
| 16×16, 8 KiB | 19.6, 18.8, 18.8 | 25.4, 18.3, 19.0 | 32.1, 30.1, 30.1 | |
| 64×16, 8 KiB | 545 | 429 | 584 | |
| 4×8, 8 KiB | 0.347 | | 0.301 | 0.416 |
| 4×8, 64 KiB | 2.21 | | 1.87 | 2.19 |
| 4×8, 1 MiB | 23.9 | | 29.4 | |

Brinewave at 4×8 made 468 and 457 steps a second, against the release's 646 and 628. Our guess was the
progress thread, which a released plan wakes during the arithmetic. Leaving it asleep for 5 ms gave 546 and
477, and leaving it asleep for started plans too 534 and 508. So it is a third of the gap at most, and
neither change was kept. The rest is not explained.

## `3c17d575` beside `06143585`

A quiet 32-core AMD EPYC virtual machine. The two commits took turns, three runs each, and each cell is the range of those. No block was wrong.

The code's own gain, with both under `jitter`, as p50 in ms:

| Case | `06143585` | `3c17d575` |
|---|--:|--:|
| 64×16, 8 KiB, 12 steps | 492–508 | 404–423 |
| 4×8, 8 KiB, ordinary memory | 0.708–0.721 | 0.652–0.744 |
| 8×4 in four teams, 8 KiB | 0.535–0.562 | 0.463–0.475 |
| Brinewave at 4×8, 256 KiB, free links | 68–75 | **75–84** |

Brinewave now calls `ready`, which hides nothing where links are free. Its loss there is not profiled.

MPI's time over ours, with each commit's default profile. So the new column includes [what `light` gains](light-profile.md), which is most of the small pencils' gain.

| Cell | `06143585` | `3c17d575` | Target |
|---|--:|--:|--:|
| `core-8k` | 0.76–0.86 | 0.83–0.90 | 1.0 |
| `core-8k-mtu1500` | 0.85–0.93 | 0.92–1.01 | 1.15 |
| `core-64k` | 0.81–0.86 | 0.81–0.86 | 1.0 |
| `core-32x1` | 0.52–0.57 | 0.72–0.78 | 0.95 |
| `core-one-node` | 0.30–0.33 | 0.71–0.87 | 1.0 |
| `core-library` | 1.09–1.23 | 1.12–1.29 | 1.25 |
| `pencil-8k` | 0.29–0.31 | 0.46–0.56 | 0.72 |
| `pencil-32k` | 0.62–0.65 | 0.74–0.77 | 0.9 |
| `pencil-128k` | 0.80–0.85 | 0.86–1.15 | 1.05 |
| `pencil-128k-mtu1500` | 0.68–0.77 | 0.82–0.87 | 1.05 |
| `pencil-256-8k` | 0.54–0.58 | 0.58–0.64 | 0.75 |
| `preload-8k` | 0.76–0.82 | 0.78–0.86 | 1.0 |
| `link-64k` | 1.13–1.14 | 1.13–1.15 | 1.05 |

Only `link-64k` holds. The other cells were not run.
