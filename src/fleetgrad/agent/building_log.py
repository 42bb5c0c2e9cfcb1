"""A controller's durable state: its latest days, last call and best version. No disk failure raises."""

import json
import math
import zlib
from base64 import b64decode, b64encode
from collections.abc import Iterator
from pathlib import Path

from fleetgrad.agent.control_state import ControlState
from fleetgrad.agent.document_directory import DocumentDirectory, is_absent
from fleetgrad.agent.persistence import read_server_public_key
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.store import Document, FileStore
from fleetgrad.estimation.building_inputs import Readings
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.day_records import DayRecord
from fleetgrad.estimation.own_building import LOG_DAY_COUNT
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import decode_update, encode_update
from fleetgrad.protocol.messages import DeviceFault


def _get_file_name(sequence: int) -> str:
    return f"day-{sequence % LOG_DAY_COUNT}"


class DayLog:
    """Days are kept in the order of their recording, so a wrong date removes none of them."""

    def __init__(self, directory: Path, nameplate: Nameplate) -> None:
        self._directory, self._nameplate = directory, nameplate
        self._documents = DocumentDirectory(directory)
        self._has_recorded = False
        self._legacy_checksums: dict[int, int] = {}
        """By sequence, of the days that a release up to 0.6.0 saved. It never updates `control-state`."""
        names = map(_get_file_name, range(LOG_DAY_COUNT))
        records = filter(None, (self._documents.read_document(name, self._decode_day) for name in names))
        self._records = sorted(records, key=lambda record: record.sequence)
        self._legacy_checksum = self._legacy_checksums.get(self._records[-1].sequence) if self else None

    @property
    def fault(self) -> DeviceFault:
        """STORAGE from a failed read or write until the next day that follows a logged hour."""
        return DeviceFault.STORAGE if self._documents.has_failed else DeviceFault.NONE

    def __len__(self) -> int:
        return len(self._records)

    def __iter__(self) -> Iterator[DayRecord]:
        return iter(self._records)

    def open_day(self, time: int, state: ControlState) -> DayRecord | None:
        """Return the record for a result of `convert_time`, or None if the clock has jumped.

        A jump goes backwards, or further than the log is long. The call for the following hour confirms it.
        """
        latest = self._records[-1] if self._records else None
        is_jump = latest and not 0 <= time - latest.latest_time <= LOG_DAY_COUNT * HOUR_COUNT
        if is_jump and time - 1 != state.unconfirmed_time:
            state.unconfirmed_time = time
            return None
        state.unconfirmed_time = None
        if latest and not is_jump and latest.ordinal == time // HOUR_COUNT:
            return latest
        if self._has_recorded:
            self._documents.has_failed = False
        today = DayRecord(time // HOUR_COUNT, latest.sequence + 1 if latest else 0)
        name = _get_file_name(today.sequence)
        self._records = [*(record for record in self if _get_file_name(record.sequence) != name), today]
        return today

    def record_readings(self, hour: int, readings: Readings) -> None:
        """Start `hour` of the latest day and finish the hour before. A repeated call only fills gaps."""
        today, self._has_recorded = self._records[-1], True
        if math.isnan(today.start_temperatures[hour]):
            today.start_temperatures[hour] = readings.indoor_temperature
        if math.isnan(today.measured_outdoor_temperatures[hour]):
            today.measured_outdoor_temperatures[hour] = readings.outdoor_temperature
        if math.isnan(today.setpoints[hour]) and (record := self._find_previous_hour(hour)):
            record.finish_hour(self._nameplate, hour - 1, readings)
            if record is not today:
                self.save_day(record)

    def _find_previous_hour(self, hour: int) -> DayRecord | None:
        """Return the record of the hour before `hour` of the latest day, if that hour was logged."""
        today = self._records[-1]
        record = today if hour else self._records[-2:][0]
        is_adjacent = hour > 0 or record.ordinal == today.ordinal - 1
        return record if is_adjacent and math.isfinite(record.setpoints[hour - 1]) else None

    def read_control_state(self) -> ControlState:
        """Use the log if both files are unusable, or if an earlier release has logged a call since."""

        def decode_state(document: Document) -> ControlState | None:
            if self._legacy_checksum in (None, document.get("legacy_checksum")):
                return ControlState.from_document(document)
            # Delete the file: once the latest day is saved again, nothing shows that it is outdated.
            self._documents.write_document("control-state", {})
            return None

        if state := self._documents.read_document("control-state", decode_state):
            return state
        if not is_absent(self._directory / "control-state"):
            state = self._documents.read_document("control-state-copy", decode_state)
            # Releases up to 0.8.0 do not update the copy.
            if state and (not self or (state.time or 0) >= self._records[-1].latest_time):
                return state
        return ControlState.from_log(self._records) if self or self.fault else ControlState()

    def save_control_state(self, state: ControlState) -> None:
        document = state.to_document() | {"legacy_checksum": self._legacy_checksum}
        for name in ("control-state-copy", "control-state"):
            self._documents.write_document(name, document)

    def save_day(self, record: DayRecord) -> None:
        self._documents.write_document(_get_file_name(record.sequence), record.to_document())

    def read_best_policy(self, spec: PolicySpec) -> Policy | None:
        def decode_policy(document: Document) -> Policy | None:
            if document["spec"] != spec.fingerprint.hex():
                return None
            blocks = decode_update(b64decode(document["update"]), spec.block_size, spec.block_count)
            if "server_public_key" not in document:  # up to release 0.6.0, only the agent saved it
                document["server_public_key"] = read_server_public_key(FileStore(self._directory)).hex()
                self._documents.write_document("best-policy", document)
            return Policy(
                int(document["version"]),
                Coefficients(spec.block_size).add_deltas(blocks),
                server_public_key=bytes.fromhex(document["server_public_key"]),
            )

        return self._documents.read_document("best-policy", decode_policy)

    def save_best_policy(self, spec: PolicySpec, policy: Policy) -> None:
        update = b64encode(encode_update(policy.coefficients.blocks)).decode()
        document = {"spec": spec.fingerprint.hex(), "version": policy.version, "update": update}
        self._documents.write_document(
            "best-policy", document | {"server_public_key": policy.server_public_key.hex()}
        )

    def _decode_day(self, document: Document) -> DayRecord:
        record = DayRecord.from_document(document)
        has_unknown_mode = record.is_heating is None and not record.has_plan
        record.select_mode(self._nameplate, record.is_heating)
        if has_unknown_mode and "is_policy" in document:  # release 0.6.0 ignored such a day's forecast
            record.is_heating = None
        if "is_heating_forecast" not in document:
            self._legacy_checksums[record.sequence] = zlib.crc32(json.dumps(document).encode())
        return record
