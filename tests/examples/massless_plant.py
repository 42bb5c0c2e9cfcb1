"""A plant process that is always at its heating setpoint, and draws 0.1 kW per K above 0 °C."""

from examples.plants.protocol import Connection, Description, Hour

if __name__ == "__main__":
    connection = Connection()
    connection.send_message(Description(connection.request.options["floor_area"], 0.3, 9, 9, 7, 0, 1))
    while setpoints := connection.receive_setpoints():
        temperature = setpoints[0]
        connection.send_message(
            Hour([temperature] * 2, temperature, temperature / 10, 0, 0, temperature / 30, 0)
        )
