# Measuring savings on the utility's meters

**Problem.** At a 5% share the acting group is small and meters differ by a factor of ten, so the difference of two means hides
a harmful policy. All figures are from `tests/reports/meters.py`: log-normal sizes, 50% noise per hour, 10% drift between
weeks, and a policy that raises use by 5%.

**Estimator.** Each arm regresses each metric on the same metric of the meter's pre-rollout day, with inverse-probability
weights (shares can differ by label) and leave-one-out (HC3) errors. Several covariates at once were not tried: they are nearly
collinear, and an arm may have ten meters. The baseline ends at the first random assignment, not at the stage's start, because a
larger share contains the smaller one, so the earlier stage's readings depend on the arm.

| Meters, share, trials | Estimator | Coverage of cost | Width | Harm detected |
|---|---|---|---|---|
| 600, 5%, 1,000 | Means | 93.5% | 2.27 | 1% |
| | Regression | 95.8% | 0.74 | 21% |
| 600, 50%, 1,000 | Means | 95.9% | 0.90 | 15% |
| | Regression | 94.2% | 0.28 | 85% |
| 3,000, 5%, 1,000 | Means | 94.7% | 1.02 | 10% |
| | Regression | 96.2% | 0.31 | 82% |
| 20,000, 5%, 300 | Means | 96.3% | 0.44 | 58% |
| | Regression | 95.0% | 0.13 | 100% |

The wrong guess was 90% detection at 3,000 meters: the first test asked for it and got 17 of 20. The drift between weeks,
which no baseline predicts, is the likely limit. The test now uses the target fleet of 20,000, and the manual gives both figures.

**Fleet peak.** The largest of 1,900 noisy means is too high, and more so in the smaller arm. On the benchmark file, a true
rise of about 0.10 kW was reported as 0.173, so any small rollout would seem to raise the peak. Selecting the interval with one
perturbed copy of the means and measuring it with the opposite copy gives 0.077. The interval allows for every near-peak
reading being the peak, so it is conservative: it covers 98 to 99.9%.

**Reading.** The `csv` reader takes 2.3 s per million rows, which would be over two minutes for 57.6 million before any date is
parsed. Arrow splits the file into dictionary-encoded columns, and the same strict cell readers see each distinct text once.
The whole command took 14.0, 15.3 and 14.2 s with three threads on a busy machine. In a profiled run of 20 s, splitting took
4.6 s and the statistics 1.5 s; most of the rest was single-threaded passes over one index per row. Scattering each block as it
is read would remove those passes, and was not built for a weekly command. Readings with many more than three decimals have
more distinct texts, and will be slower.
