# pilot-2: Unchanged code failed the code check on another BLAS kernel

Found by the model tester of the `pilot` area, with a float32 plant and a Gaussian reward. No replica trained. It was a regression from admin-2.

**Cause.** That fix held small values to 0.01% of ten times the median. A Gaussian's tail amplifies the state's rounding beyond that.

**Fix.** A value may differ by 0.01% of the largest one, as at first, but by at most 0.8% of itself or of the median.

**Test.** tests/coordinator/test_job.py::test_rounding_in_the_tail_of_a_gaussian_reward_is_no_difference

**Cost.** Beside a large penalty, a change of under 0.8% is missed.
Between the Nehalem and Haswell kernels, the tester's plant differs by at most 0.3% of a value. With a reward a fifth as wide, it exceeds the
original 0.01% of the largest value, and the replica reports that it cannot run the job.
