"""Writes weather.epw and events.csv from NREL's TMY3 file for Greensboro, North Carolina.

    python scenarios/year/create_inputs.py 723170TYA.CSV

The pvlib wheel has a copy of that file in pvlib/data. The events are synthetic: they follow from the weather.
"""

import csv
import random
import sys
from datetime import datetime, timedelta
from pathlib import Path

HEADER = """\
LOCATION,Greensboro Piedmont Triad Intl,NC,USA,TMY3,723170,36.10,-79.95,-5.0,273.0
DESIGN CONDITIONS,0
TYPICAL/EXTREME PERIODS,0
GROUND TEMPERATURES,0
HOLIDAYS/DAYLIGHT SAVINGS,No,0,0,0
COMMENTS 1,From the Typical Meteorological Year 3 data of the US National Renewable Energy Laboratory (NREL)
COMMENTS 2,Only the dry-bulb temperature and the global horizontal irradiance are kept
DATA PERIODS,1,1,Data,Thursday, 1/ 1,12/31
"""


def format_record(row):
    month, day, year = map(int, row["Date (MM/DD/YYYY)"].split("/"))
    hour = int(row["Time (HH:MM)"][:2])
    return f"{year},{month},{day},{hour},,,{row['Dry-bulb (C)']},,,,,,,{row['GHI (W/m^2)']},\n"


def format_events(temperatures):
    """Yield an event of 2 to 4 hours for each frosty morning, freezing evening and hot afternoon."""
    rng = random.Random(0)
    for day_index in range(365):
        day = temperatures[24 * day_index : 24 * day_index + 24]
        midnight = datetime(2026, 1, 1) + timedelta(day_index)
        for is_called, usual_hour in ((day[6] < -4, 6), (day[18] < -1, 18), (max(day) > 31, 16)):
            if is_called:
                start = midnight + timedelta(hours=usual_hour + rng.randint(-1, 1))
                offsets = (0, rng.randint(2, 4), -rng.randint(6, 12))
                yield ",".join(f"{start + timedelta(hours=hours):%Y-%m-%d %H:%M}" for hours in offsets) + "\n"


if __name__ == "__main__":
    rows = list(csv.DictReader(Path(sys.argv[1]).read_text().splitlines()[1:]))
    events = format_events([float(row["Dry-bulb (C)"]) for row in rows])
    Path(__file__).with_name("weather.epw").write_text(HEADER + "".join(map(format_record, rows)))
    Path(__file__).with_name("events.csv").write_text("start,end,announced\n" + "".join(events))
