import numpy as np
import pytest

from fleetgrad.order_statistics import compute_median, compute_quantile


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("column_shape", [(), (3,)])
@pytest.mark.parametrize("has_nan", [False, True])
def test_results_are_those_of_numpy(dtype, column_shape, has_nan):
    rng = np.random.default_rng(0)
    for row_count in (*range(1, 20), 250, 385):
        values = rng.standard_normal((row_count, *column_shape)).astype(dtype)
        if has_nan:
            values.flat[0] = np.nan
        np.testing.assert_array_equal(compute_median(values), np.median(values, axis=0), strict=True)
        for fraction in (0.0, 0.6, 0.85, 1.0, np.float64(0.72)):
            expected = np.quantile(values, fraction, axis=0)
            np.testing.assert_array_equal(compute_quantile(values, fraction), expected, strict=not has_nan)
