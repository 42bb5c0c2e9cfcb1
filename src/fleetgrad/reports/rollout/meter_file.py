"""Reading a utility's interval meter export, which has one row per meter and interval.

Polars streams the file, converts the readings, and gives equal codes to cells that are read alike. The strict
cell readers see only the first row of each code, so no Python call is made and no text is kept per row.
"""

import re
from contextlib import suppress
from dataclasses import replace
from functools import partial, reduce
from itertools import islice
from pathlib import Path
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.config.columns import SIGNIFICANT_VALUE, TIME_PATTERNS, find_values, refuse_unnamed_columns
from fleetgrad.config.intervals import HOUR_SECONDS, Intervals, TimeColumns, find_mode, load_time_zone
from fleetgrad.config.tables import MAX_HEADER_LINE, SPACES, Table, find_header, normalize_name, open_text
from fleetgrad.config.units import MAX_ASSUMED_MEDIAN, read_unit_factors
from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.channel_columns import find_channel_columns
from fleetgrad.reports.rollout.conventions import refuse_negative_imports, refuse_other_clock
from fleetgrad.reports.rollout.joined_tables import create_row_filter, read_outside_text
from fleetgrad.reports.rollout.meter_format import (
    DIRECTION,
    EXPORT_COLUMN,
    EXPORT_WORDS,
    METER_SCHEMA,
    MONEY_COLUMN,
    MeterFormat,
    complete_format,
)
from fleetgrad.reports.rollout.readings import MeterReadings, screen_readings
from fleetgrad.reports.rollout.workers import iterate_in_threads, map_in_threads

MAX_FILE_BYTES = 16 * 2**30
MAX_READING_COUNT = 2**29
"""Meters times intervals."""
BATCH_ROW_COUNT = 2**18
_GROUPS = {"#meter": ["meter"], "#time": list(TIME_PATTERNS), "#unit": ["unit", "direction"]}
"""The roles that share a code. The names of derived columns start with `#`."""
_EXPORT_ERROR_CODES = (-1.0, -9.0, -99.0, -999.0, -9999.0, -99999.0)
_MAX_ERROR_CODE_FRACTION = 0.1
"""Of the rows. More frequent values may be measurements."""
_ACCOUNT_LABEL = "(?i:Account Number)"
"""A Green Button file names its meter in a title row with this label."""
_SERVICE_LABELS = ("Service", "SERVICE", "service")
_SERVICE_SEPARATOR = "\x1f"
"""Between an account and the value of the `Service` row that follows it."""


def _encode_texts(*texts: pl.Expr) -> pl.Expr:
    """Number the distinct rows of `texts`. A 64-bit hash is several times faster than concatenation."""
    hashes = reduce(lambda key, text: key.hash() ^ text.hash(), texts or [pl.lit(0)])
    key = texts[0].fill_null("") if len(texts) == 1 else hashes.cast(pl.String)
    return key.cast(pl.Categorical(pl.Categories.random())).to_physical()


def _match_rows(is_candidate: pl.Expr, text: pl.Expr, pattern: str) -> pl.Expr:
    """The other rows are searched as empty texts, which costs almost nothing."""
    return pl.when(is_candidate).then(text).otherwise(pl.lit("")).str.contains(pattern)


def _convert_numbers(rows: pl.LazyFrame, name: str, header: str, has_commas: bool) -> pl.LazyFrame:
    """Read any mark as a decimal point. The true values of one code differ from that by one factor.

    A text that Polars cannot convert has the value 1 and its own code. A missing one becomes null.
    """
    value, text = pl.col(f"#{name} value"), pl.col(name)
    plain = (text.str.replace(",", ".", literal=True) if has_commas else text).str.strip_chars()
    missing = rf"(?i)^\s*(\s|-|#?n/?a|nan|null|{pl.escape_regex(header)})\s*$"
    is_grouped = _match_rows(value.abs() >= 1, text, r"^\s*[+-]?[1-9][0-9]{0,2}[.,][0-9]{3}\s*$")
    code = pl.when(is_grouped).then(0).when(value == value.floor()).then(1).otherwise(2)
    code += pl.when(has_commas and text.str.contains(",", literal=True)).then(3).otherwise(0)
    code = (pl.when(value.is_null()).then(text).cast(pl.Categorical).to_physical() + 6).fill_null(code)
    rows = rows.with_columns(plain.cast(pl.Float32, strict=False).alias(f"#{name} value"))
    rows = rows.with_columns(pl.when(value.is_finite()).then(value))
    rows = rows.with_columns(pl.when(text != "", ~_match_rows(value.is_null(), text, missing)).then(text))
    return rows.with_columns(value.fill_null(text.is_not_null()), code.alias(f"#{name} code"))


class _MeterFile:
    """The selected rows that have a reading: the codes and values of all, and the texts of the first ones."""

    batches: list[pl.DataFrame]

    def __init__(self, path: Path, user_format: MeterFormat, quote: str | None) -> None:
        with open_text(path, MAX_FILE_BYTES) as file:
            lines, line_end = list(islice(file, MAX_HEADER_LINE)), "\r" if file.newlines == "\r" else "\n"
        self.path, self.format = path, complete_format(user_format, lines)
        self._header, names, line_count = find_header(path, lines, *METER_SCHEMA.describe_header(self.format))
        self.roles = METER_SCHEMA.assign_roles(self._header, self.format)
        METER_SCHEMA.refuse_rows_above_header(self._header, self.roles)
        if EXPORT_COLUMN.match(name := self.roles["energy"]):
            raise InputError(
                f"{path}, line {line_count}: the energy column {self._header.headers[name]!r} names exported "
                "energy; expected imported energy. Set `columns.export` for exports in the --format file, "
                "or rename the column if its positive values are imports"
            )
        unread = METER_SCHEMA.list_unread_columns(names, self.roles, self.format)
        unread = [name for name in unread if not MONEY_COLUMN.search(name)]
        unnamed = [f"#{index}" for index, name in enumerate(names) if not name]
        cells = pl.scan_csv(
            path.absolute(),
            glob=False,
            has_header=False,
            skip_lines=line_count,
            separator=self._header.delimiter,
            eol_char=line_end,
            quote_char=quote,
            schema={name or f"#{index}": pl.String for index, name in enumerate([*names, "#extra"])},
            missing_columns="insert",
            extra_columns="ignore",
            truncate_ragged_lines=True,
        )
        file_roles = dict(self.roles)
        rows = self._add_accounts(cells).with_row_index("#line", line_count + 1)
        has_commas = self._header.delimiter != "," or '"' in "".join(lines[line_count:])  # affects only speed
        self.rows = self._add_codes(rows, unread + unnamed, has_commas)
        self.error_code_kwh: float | None = None
        try:
            self._read_batches()
            # Testing every line would slow down all files. A title or footer always has a new code.
            if self.batches and (is_row := create_row_filter(self._first_rows, file_roles)) is not None:
                self.rows = self._add_codes(rows.filter(is_row), unread + unnamed, has_commas)
                self._read_batches()
            row_count = cells.select(pl.len()).collect(engine="streaming").item()
            if self.batches and row_count > sum(map(len, self.batches)):  # a line has no reading
                numbered_cells = cells.with_row_index("#line", line_count + 1)
                self._header = read_outside_text(numbered_cells, self._header, names, self.roles)
        except pl.exceptions.PolarsError as error:
            cause = str(error).splitlines()[0][:200]
            raise InputError(f"{path}: expected UTF-8, and quotes around whole values ({cause})") from error
        if not self.batches:
            for header, values in self.format.list_selections():
                texts = rows.select(pl.col(normalize_name(header)).unique().fill_null("").str.strip_chars())
                find_values(path, header, texts.collect().to_series().to_list(), values)
            raise InputError(f"{path}: no rows below the header have a reading")
        for line_number in self._first_rows.filter("#extra")["#line"]:
            raise InputError(f"{path}, line {line_number}: more than the header's {len(names)} fields")
        texts_by_name = {name: self.create_table(name).columns[name] for name in unread}
        METER_SCHEMA.refuse_significant_columns(path, texts_by_name, {}, self.format)
        varying_names = [name for name, texts in texts_by_name.items() if len(set(texts)) > 1]
        channel_names = find_channel_columns(self.rows, self.roles["meter"], varying_names)
        METER_SCHEMA.refuse_unread_columns(path, channel_names, self.format)
        for name in unnamed:
            refuse_unnamed_columns(path, self.create_table(name).columns[name])

    def _read_batches(self) -> None:
        self._codes, self.batches, first_rows = dict[str, NDArray[Any]](), list[pl.DataFrame](), []
        batches = filter(len, self.rows.collect_batches(chunk_size=BATCH_ROW_COUNT))
        for new_rows, batch in iterate_in_threads(self._split_batch, batches):
            for name in batch.columns:
                self._codes[name] = np.append(self._codes.get(name, new_rows[name]), new_rows[name])
            first_rows.append(new_rows)
            self.batches.append(batch)
        self._first_rows: pl.DataFrame = pl.concat(first_rows or [pl.DataFrame()], rechunk=True)

    def _get_names(self, *roles: str) -> list[str]:
        return [self.roles[role] for role in roles if role in self.roles]

    def _add_accounts(self, rows: pl.LazyFrame) -> pl.LazyFrame:
        """Without a meter column, each row belongs to the last account and service that a title names."""
        if "meter" in self.roles:
            return rows
        if not (titles := re.findall(rf"(?m)^\W*{_ACCOUNT_LABEL}\W+([\w-]+)", self._header.title)):
            raise InputError(f"{self._header.path}: no meter column; set `columns` in the --format file")
        self.roles["meter"] = "meter"
        is_label = _match_rows(pl.nth(0) != "Electric usage", pl.nth(0), _ACCOUNT_LABEL)
        accounts = pl.when(is_label).then(pl.nth(1)).str.extract(r"([\w-]+)")
        is_service = pl.nth(0).is_in(_SERVICE_LABELS)
        services = pl.when(is_service).then(pl.nth(1)).str.strip_chars()
        meters = accounts.fill_null(
            accounts.forward_fill().fill_null(titles[-1]) + _SERVICE_SEPARATOR + services
        )
        title_rows = (list(row.values()) for row in self._header.title_rows.values())
        first_services = [cells[1] for cells in title_rows if cells[0] in _SERVICE_LABELS]
        first_meter = _SERVICE_SEPARATOR.join([titles[-1], *first_services[-1:]])
        return rows.with_columns(meter=meters.forward_fill().fill_null(first_meter))

    def _add_codes(self, rows: pl.LazyFrame, unread_names: list[str], has_commas: bool) -> pl.LazyFrame:
        """Empty rows, title rows and repeated headers have no reading, and are removed."""
        for header, values in self.format.list_selections():
            pattern = r"(?i)^\s*(" + "|".join(map(pl.escape_regex, values)).replace(" ", r"\s") + r")\s*$"
            rows = rows.filter(pl.col(normalize_name(header)).fill_null("").str.contains(pattern))
        numbers = self._get_names("energy", "export")
        if "export" in self.roles:  # a file may fill only the column of each interval's direction
            energy, export = map(pl.col, numbers)
            is_blank = energy.fill_null("").str.strip_chars() == ""
            is_export_only = _match_rows(is_blank, export, r"^[\s+-]*[0.,]*[1-9][0-9.,]*\s*$")
            rows = rows.with_columns(
                pl.when(is_export_only).then(pl.lit("0")).otherwise(energy).alias(numbers[0])
            )
        for name in numbers:
            rows = _convert_numbers(rows, name, self._header.headers[name], has_commas)
        rows = rows.drop_nulls(numbers[0]).with_columns(pl.col(numbers).fill_null("0"))
        codes = {key: _encode_texts(*map(pl.col, self._get_names(*roles))) for key, roles in _GROUPS.items()}
        for name in unread_names:  # it may differ in every row, so keep only the rows that can refuse it
            rows = rows.with_columns((text := pl.col(name)).fill_null("").str.strip_chars())
            is_changed = text != text.shift()  # null in the first row
            is_significant = _match_rows(is_changed.fill_null(True), text, SIGNIFICANT_VALUE.pattern)
            codes[name] = pl.when(is_significant).then(2).when(is_changed).then(1).otherwise(0)
        rows = rows.with_columns(code.alias(f"#{key} code") for key, code in codes.items())
        return rows.with_columns(pl.col("#extra").str.contains(r"\S"))

    def _split_batch(self, batch: pl.DataFrame) -> tuple[pl.DataFrame, pl.DataFrame]:
        """Return the rows with a new code or an extra field, and all rows without their texts."""
        is_kept = batch["#extra"].fill_null(False).to_numpy(writable=True)
        numbers = {column.name: column.to_numpy() for column in batch if " " in column.name}
        for name, codes in ((name, codes) for name, codes in numbers.items() if name.endswith(" code")):
            is_new = np.bincount(self._codes.get(name, codes[:0]), minlength=codes.max() + 1) == 0
            numbers[name] = codes.astype(np.min_scalar_type(len(is_new)))
            if is_new.any():
                rows = np.flatnonzero(is_new.take(codes) & np.append(True, codes[1:] != codes[:-1]))
                is_kept[rows[np.unique(codes[rows], return_index=True)[1]]] = True
        # Concatenation copies the texts, which would otherwise keep the whole batch's buffers in memory.
        columns = (column.filter(pl.Series(is_kept)) for column in batch)
        return pl.DataFrame([c + "" if c.dtype == pl.String else c for c in columns]), pl.DataFrame(numbers)

    def _get_first_rows(self, key: str) -> pl.DataFrame:
        return self._first_rows.unique(f"#{key} code", keep="first", maintain_order=True)

    def create_table(self, key: str) -> Table:
        """Return the first row with each code of `key`, which is a column or one of `_GROUPS`."""
        rows = self._get_first_rows(key)
        texts = rows.select(pl.col(pl.String).fill_null("").str.replace_all(SPACES, " ").str.strip_chars())
        return replace(self._header, columns=texts.to_dict(as_series=False), line_numbers=list(rows["#line"]))

    def expand_values(self, key: str, values: NDArray[Any]) -> pl.Expr:
        """Turn one value for each row of `create_table(key)` into one for each row of a batch."""
        codes = self._get_first_rows(key)[f"#{key} code"].to_numpy()
        values_by_code = pl.Series(np.zeros(codes.max() + 1, values.dtype)).scatter(codes, values)
        return pl.lit(values_by_code).gather(pl.col(f"#{key} code")) if np.ptp(values) else pl.lit(values[0])

    def sum_rows_by_time(self) -> FloatArray:
        """Return the (row count, total magnitude) for each row of `create_table("#time")`, as two rows."""
        codes = self._get_first_rows("#time")["##time code"].to_numpy()

        def sum_batch(batch: pl.DataFrame) -> list[NDArray[Any]]:
            magnitudes = batch[f"#{self.roles['energy']} value"].abs().to_numpy()
            return [np.bincount(batch["##time code"], w, int(codes.max()) + 1) for w in (None, magnitudes)]

        totals: FloatArray = np.sum(map_in_threads(sum_batch, self.batches), axis=0)
        return totals[:, codes]

    def create_row_error(self, row_index: int, problem: str) -> InputError:
        """`row_index` counts the rows of all batches."""
        line_number = self.rows.slice(row_index, 1).collect()["#line"].item()
        return InputError(f"{self._header.path}, line {line_number}: {problem}")

    def _parse_energies(self, role: str, interval_seconds: float) -> pl.Expr:
        """Return each row's value in kWh, with the sign that it has in the file."""
        name, table = self.roles[role], self.create_table("#unit")
        option, hours = ("`unit` in the --format file", self.format.unit), interval_seconds / HOUR_SECONDS
        factors, is_assumed = read_unit_factors(table, self._get_names(role, "unit"), option, hours)
        values = pl.Series(self.create_table(name).parse_numbers(name), dtype=pl.Float32)
        ratios = (values / self._get_first_rows(name)[f"#{name} value"]).fill_nan(1).to_numpy()
        energies = pl.col(f"#{name} value") * self.expand_values(name, ratios)
        if is_assumed:
            is_mega = self.expand_values("#unit", factors) == factors.max()
            median = energies.abs().filter(is_mega & (energies != 0)).median().fill_null(0)
            if np.median([batch.select(median).item() for batch in self.batches]) >= MAX_ASSUMED_MEDIAN:
                raise table.create_error(0, name, f"the unit's prefix may be milli or mega; set {option[0]}")
        return energies * self.expand_values("#unit", factors.astype(np.float32))

    def _parse_exports(self, role: str, exports: pl.Expr) -> pl.Expr:
        """Return the magnitudes of `exports`. Rare error codes, if the only negatives, become infinite."""
        is_code = (exports < 0) & pl.col(f"#{self.roles[role]} value").is_in(_EXPORT_ERROR_CODES)
        codes = pl.concat([batch.select(exports.filter(is_code)) for batch in self.batches]).to_series()
        is_rare = 0 < len(codes) < _MAX_ERROR_CODE_FRACTION * sum(map(len, self.batches))
        if is_rare and len(codes) == sum(batch.select((exports < 0).sum()).item() for batch in self.batches):
            self.error_code_kwh = codes[0]
            return pl.when(is_code).then(np.inf).otherwise(exports)
        self._refuse_mixed_signs(exports)
        return exports.abs()

    def _refuse_mixed_signs(self, exports: pl.Expr) -> None:
        """A file may write exported energy as positive or as negative, but a mixture is ambiguous."""
        signs = pl.concat([batch.select(exports.sign().cast(pl.Int8)) for batch in self.batches]).to_series()
        is_rarer_sign = min(signs < 0, signs > 0, key=pl.Series.sum)
        for row_index in is_rarer_sign.arg_true():
            problem = "exported energy has the opposite sign in other rows; expected one sign in all of them"
            raise self.create_row_error(row_index, problem)

    def parse_net_energies(self, interval_seconds: float) -> tuple[pl.Expr, BoolArray]:
        """Return each row's net import in kWh, and which codes of the units are of the export channel."""
        table, energy = self.create_table("#unit"), self._parse_energies("energy", interval_seconds)
        for name in self._get_names("direction"):
            for index in (i for i, text in enumerate(table.columns[name]) if not DIRECTION.fullmatch(text)):
                raise table.create_error(index, name, "expected import, consumption, export or generation")
        imports = -energy if self.format.import_sign == "negative" else energy
        is_export = np.zeros(len(table.line_numbers), np.bool_)
        for name in self._get_names(*_GROUPS["#unit"]):
            is_export |= [
                any(word in text.casefold() for word in EXPORT_WORDS) for text in table.columns[name]
            ]
        if is_export.any():
            is_export_row = self.expand_values("#unit", is_export.astype(np.int8)) > 0
            exports = self._parse_exports("energy", energy * is_export_row)
            imports = pl.when(is_export_row).then(-exports).otherwise(imports)
        if "export" in self.roles:
            imports -= self._parse_exports("export", self._parse_energies("export", interval_seconds))
        return imports, is_export


def _open_meter_file(path: Path, file_format: MeterFormat) -> _MeterFile:
    try:
        return _MeterFile(path, file_format, '"')
    except InputError as error:
        if isinstance(error.__cause__, pl.exceptions.PolarsError):  # also for an unpaired quote in a footer
            with suppress(InputError):
                file = _MeterFile(path, file_format, None)
                if '"' not in "".join(file.create_table("#meter").columns[file.roles["meter"]]):
                    return file
        raise


def _parse_starts(table: Table, column: str, intervals: Intervals) -> tuple[FloatArray, float]:
    """Return each row's start, and their common duration. A local time without one meaning becomes NaN."""
    is_exact = ~(intervals.is_skipped | intervals.is_repeated)
    starts = intervals.starts[is_exact]
    durations = np.diff(np.unique(starts)) if intervals.ends is None else intervals.ends[is_exact] - starts
    if HOUR_SECONDS % (duration := find_mode(durations)):
        raise InputError(f"{table.path}: intervals last {duration:g} s; expected an hour or a divisor of it")
    is_irregular = starts % duration != find_mode(starts % duration)
    is_irregular |= intervals.ends is not None and durations != duration
    for index in np.flatnonzero(is_exact)[is_irregular].tolist():
        raise table.create_error(index, column, f"expected intervals of {duration:g} s for every meter")
    return np.where(is_exact, intervals.starts, np.nan), duration


def _add_exports(net_kwh: FloatArray, export_kwh: FloatArray) -> dict[int, tuple[IntArray, FloatArray]]:
    """Add the negative `export_kwh` to the imports in `net_kwh`, and return the ambiguous readings.

    A meter may have only the row of each interval's direction. If it also has intervals with both rows,
    an absent import is either missing or an omitted zero.
    """
    has_import, has_export = ~np.isnan(net_kwh), ~np.isnan(export_kwh)
    has_both_rows = (has_import & has_export).any(axis=1, keepdims=True)
    is_export_only = has_export & ~has_import & has_import.any(axis=1, keepdims=True)
    net_kwh[is_export_only & ~has_both_rows] = 0
    np.add(net_kwh, export_kwh, net_kwh, where=has_export)
    is_ambiguous = is_export_only & has_both_rows & (export_kwh < 0) & np.isfinite(export_kwh)
    return {
        index: (np.flatnonzero(is_ambiguous[index]), export_kwh[index, is_ambiguous[index]])
        for index in np.flatnonzero(is_ambiguous.any(axis=1)).tolist()
    }


def _fill_channels(
    file: _MeterFile, texts: list[str], starts: FloatArray, interval_indexes: IntArray, seconds: float
) -> tuple[list[str], FloatArray, dict[str, int]]:
    """Return (the distinct `texts`, their readings, by name the first row that another contradicts).

    The readings have the shape (1, or 2 with exports; names; starts).
    """
    names, meter_indexes = np.unique(np.array(texts, object), return_inverse=True)
    if (size := len(names) * len(starts)) > MAX_READING_COUNT:
        problem = f"{len(names)} meters by {len(starts)} intervals exceed {MAX_READING_COUNT}"
        raise InputError(f"{file.path}: {problem}")
    energy, is_export = file.parse_net_energies(seconds)
    offsets = (meter_indexes * len(starts), interval_indexes, is_export * size)
    cell = reduce(pl.Expr.add, map(file.expand_values, _GROUPS, offsets))
    channels, is_exact = np.full(size * (1 + is_export.any()), np.nan, np.float32), ~np.isnan(starts)
    map_in_threads(lambda batch: channels.put(*batch.select(cell=cell, energy=energy)), file.batches)
    first_rows, conflicts = np.cumsum([0, *map(len, file.batches)]), dict[str, int]()
    has_shared_cells = np.count_nonzero(np.isfinite(channels)) < first_rows[-1]
    for first_row, batch in zip(first_rows, file.batches if has_shared_cells else (), strict=False):
        cells, energies = map(np.asarray, batch.select(cell=cell, energy=energy))
        rows = np.flatnonzero(channels.take(cells) != energies)
        rows = rows[is_exact[cells[rows] % len(starts)]]
        indexes, row_indexes = np.unique(cells[rows] % size // len(starts), return_index=True)
        conflicts = (
            dict(zip(names[indexes], (first_row + rows[row_indexes]).tolist(), strict=True)) | conflicts
        )
    return names.tolist(), channels.reshape(-1, len(names), len(starts))[..., : is_exact.sum()], conflicts


def read_meter_file(path: Path, time_zone: str, file_format: MeterFormat) -> MeterReadings:
    """The hour that daylight saving repeats is left out, unless its times have UTC offsets."""
    file = _open_meter_file(path, file_format)
    table, meters = file.create_table("#time"), file.create_table("#meter")
    times = TimeColumns(table, file.roles, time_zone, file.format)
    row_starts, seconds = _parse_starts(table, times.column, intervals := times.parse_intervals())
    if np.isnan(row_starts).any() and not file.format.time_zone:
        refuse_other_clock(table, times.column, intervals, seconds, file.sum_rows_by_time())
    starts, interval_indexes = np.unique(row_starts, return_inverse=True)  # NaN is last
    # A leading apostrophe keeps a spreadsheet from rounding a long ID.
    if "" in (texts := [text.removeprefix("'") for text in meters.columns[file.roles["meter"]]]):
        raise meters.create_error(texts.index(""), file.roles["meter"], "expected the meter in every row")
    parts = [text.partition(_SERVICE_SEPARATOR)[::2] for text in texts]
    fill_channels = partial(
        _fill_channels, file, starts=starts, interval_indexes=interval_indexes, seconds=seconds
    )
    names, channels, conflicts = fill_channels([account for account, _ in parts])
    if any(service and account in conflicts for account, service in parts):  # only then are services meters
        names, channels, conflicts = fill_channels(
            [
                f"{account}/{service}" if service and account in conflicts else account
                for account, service in parts
            ]
        )
    if conflicts:
        problem = "another row has a different reading for this meter and interval; keep one channel"
        raise file.create_row_error(min(conflicts.values()), f"{problem} with `select` in the --format file")
    (net_kwh, *exports), is_exact = channels, ~np.isnan(starts)
    ambiguous_readings = _add_exports(net_kwh, exports[0]) if exports else {}
    error_codes: dict[int, FloatArray] = {}
    if file.error_code_kwh is not None:
        counts = (is_code := np.isinf(net_kwh)).sum(axis=1)
        error_codes = {i: np.full(counts[i], file.error_code_kwh) for i in np.flatnonzero(counts).tolist()}
        net_kwh[is_code] = np.nan
    readings = screen_readings(
        MeterReadings(names, starts[is_exact], seconds, net_kwh, error_codes, ambiguous_readings),
        has_only_starts=intervals.ends is None,
    )
    if file.format.import_sign is None:
        refuse_negative_imports(path, readings, load_time_zone(time_zone))
    return readings
