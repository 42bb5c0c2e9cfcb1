# The controller gives firmware a lockout for the resistance heater, and does not measure the droop

recorded-22: a recovery starts the resistance heater if the thermostat's real droop is smaller than the nameplate's.
We guessed that the cause was the wrong number, and that measuring it would remove the starts. It does not.

The tuned schedule ran for 21 January days in 194 held-out homes with a heat pump and a heater, whose droop was cut to 0.45 of its value (0.4 to 0.77 K).
A rise counts if the heater was off and the heat pump had reserve in the hour before. The measured droop is the smallest lead of a setpoint that has started the heater.

| Rule | Rises that start the heater | Heater, kWh a day | Event energy, kWh a day | Return |
|---|---|---|---|---|
| The stated droop | 1,773 of 7,830 | 28.5 | 6.68 | -20.93 |
| The measured droop | 1,678 of 8,146 | 28.5 | 6.69 | -20.93 |
| The true droop and offset | 1,627 of 8,127 | 28.5 | 6.69 | -20.94 |
| The measured droop, which also scales the minimum rise | 1,218 of 10,000 | 27.9 | 6.79 | -20.96 |
| **A lockout above the setpoint less the stated droop** | 63 of 10,213 | 11.6 | 5.78 | -16.71 |
| The stated droop, with the homes' usual droop | 6 of 10,110 | 10.4 | 5.80 | -17.31 |
| The lockout, with the usual droop | 3 of 10,089 | 10.2 | 5.80 | -17.27 |

Such a droop is near the thermostat's hysteresis, so no setpoint avoids the heater. The lockout makes the stated droop a lower bound of the real one, which the limit assumes.
It was simulated by raising each plant's droop to that bound.

It is the attribute `controller.backup_setpoint`, because a fourth field of `Setpoints` would break programs that unpack three. A heater that the home needs still runs, 1.1 K below the setpoint by default.

For firmware that cannot switch the heater, the stated droop is an assumption of the manual.
