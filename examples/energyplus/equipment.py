"""The epJSON objects of a ducted single-stage system, which schedules switch on and off."""

from dataclasses import dataclass
from typing import Any

from .envelope import Envelope, Model

_AIR_FLOW_PER_KW = 0.054  # m³/s, which is 400 cfm per ton
# The single-speed curves of EnergyPlus's example files.
_COOLING_CURVES = {  # of the indoor wet-bulb and the outdoor dry-bulb temperature
    "cooling capacity": (0.942587793, 0.009543347, 0.00068377, -0.011042676, 0.000005249, -0.00000972),
    "cooling input": (0.342414409, 0.034885008, -0.0006237, 0.004977216, 0.000437951, -0.000728028),
    "defrost input": (0.1528, 0, 0, 0, 0, 0),
}
_HEATING_CURVES = {  # of the outdoor temperature
    "heating capacity": (0.758746, 0.027626, 0.000148716, 0.0000034992),
    "heating input": (1.19248, -0.0300438, 0.00103745, -0.000023328),
    "constant": (1, 0, 0, 0),
}


@dataclass(frozen=True)
class Equipment:
    """Capacities are in kW of heat. The resistance heater or furnace is a heat pump's second stage."""

    cooling_capacity: float = 0.0
    heating_capacity: float = 0.0
    backup_capacity: float = 0.0
    furnace_capacity: float = 0.0
    cooling_cop: float = 3.7  # at 35 °C, without the blower
    heating_cop: float = 3.6  # at 8.3 °C
    furnace_efficiency: float = 0.8
    compressor_lockout_temperature: float = -17.8  # °C outdoors

    def __post_init__(self) -> None:
        capacities = {name: value for name, value in vars(self).items() if name.endswith("_capacity")}
        if min(capacities.values()) < 0 or not any(capacities.values()):
            raise ValueError(f"{capacities}: expected no capacity below 0, and at least one above 0")
        if self.backup_capacity and self.furnace_capacity:
            raise ValueError(f"{capacities}: backup_capacity conflicts with furnace_capacity")

    @property
    def heater_capacity(self) -> float:
        return self.backup_capacity + self.furnace_capacity


def _add_curves(model: Model) -> None:
    for object_type, terms, axes, curves in (
        ("Curve:Biquadratic", ("constant", "x", "x_2", "y", "y_2", "x_y"), "xy", _COOLING_CURVES),
        ("Curve:Cubic", ("constant", "x", "x_2", "x_3"), "x", _HEATING_CURVES),
    ):
        limits = {"x": (13, 24), "y": (18, 50)} if axes == "xy" else {"x": (-25, 20)}
        for name, values in curves.items():
            fields = {f"coefficient{index + 1}_{term}": values[index] for index, term in enumerate(terms)}
            for axis, (low, high) in limits.items():
                fields |= {f"minimum_value_of_{axis}": low, f"maximum_value_of_{axis}": high}
            model.add_object(object_type, name, **fields)


def _list_components(equipment: Equipment, air_flow: float) -> dict[str, tuple[str, str, dict[str, Any]]]:
    """Return (object type, name, fields) by role, in the order of the air flow."""
    blower = {"fan_total_efficiency": 0.4, "pressure_rise": 320, "maximum_flow_rate": air_flow}
    cooler = {
        "gross_rated_total_cooling_capacity": 1000 * equipment.cooling_capacity,
        "gross_rated_sensible_heat_ratio": 0.75,
        "gross_rated_cooling_cop": equipment.cooling_cop,
        "total_cooling_capacity_function_of_temperature_curve_name": "cooling capacity",
        "total_cooling_capacity_function_of_flow_fraction_curve_name": "constant",
        "energy_input_ratio_function_of_temperature_curve_name": "cooling input",
    }
    heat_pump = {
        "gross_rated_heating_capacity": 1000 * equipment.heating_capacity,
        "gross_rated_heating_cop": equipment.heating_cop,
        "heating_capacity_function_of_temperature_curve_name": "heating capacity",
        "heating_capacity_function_of_flow_fraction_curve_name": "constant",
        "energy_input_ratio_function_of_temperature_curve_name": "heating input",
        "defrost_energy_input_ratio_function_of_temperature_curve_name": "defrost input",
        "defrost_strategy": "ReverseCycle",
        "defrost_control": "OnDemand",
        "minimum_outdoor_dry_bulb_temperature_for_compressor_operation": (
            equipment.compressor_lockout_temperature
        ),
    }
    compressor = {
        "rated_air_flow_rate": air_flow,
        "energy_input_ratio_function_of_flow_fraction_curve_name": "constant",
        "part_load_fraction_correlation_curve_name": "constant",
    }
    components = {"supply_fan": ("Fan:OnOff", "blower", blower)}
    if equipment.cooling_capacity:
        components["cooling_coil"] = ("Coil:Cooling:DX:SingleSpeed", "cooler", cooler | compressor)
    heater_role, heater_type = "heating_coil", "Coil:Heating:Electric"
    heater: dict[str, Any] = {"nominal_capacity": 1000 * equipment.heater_capacity}
    if equipment.heating_capacity:
        components["heating_coil"] = ("Coil:Heating:DX:SingleSpeed", "heat pump", heat_pump | compressor)
        heater_role, heater["availability_schedule_name"] = "supplemental_heating_coil", "backup relay"
    if equipment.furnace_capacity:
        heater_type = "Coil:Heating:Fuel"
        heater |= {"fuel_type": "NaturalGas", "burner_efficiency": equipment.furnace_efficiency}
    if equipment.heater_capacity:
        components[heater_role] = (heater_type, "heater", heater)
    return components


def _add_air_handler(model: Model, equipment: Equipment, zone: str, air_flow: float) -> None:
    components, fields = _list_components(equipment, air_flow), {}
    nodes = ["unit inlet", *(f"{name} inlet" for _, name, _ in list(components.values())[1:]), "unit outlet"]
    for index, (role, (object_type, name, values)) in enumerate(components.items()):
        model.add_object(
            object_type,
            name,
            air_inlet_node_name=nodes[index],
            air_outlet_node_name=nodes[index + 1],
            **values,
        )
        fields |= {f"{role}_object_type": object_type, f"{role}_name": name}
    for mode, flow in (("cooling", air_flow), ("heating", air_flow), ("no_load", 0)):
        fields |= {
            f"{mode}_supply_air_flow_rate_method": "SupplyAirFlowRate",
            f"{mode}_supply_air_flow_rate": flow,
        }
    model.add_object(
        "AirLoopHVAC:UnitarySystem",
        "unit",
        control_type="Load",
        controlling_zone_or_thermostat_location=zone,
        air_inlet_node_name=nodes[0],
        air_outlet_node_name=nodes[-1],
        fan_placement="BlowThrough",
        maximum_supply_air_temperature=80,
        **fields,
    )
    model.add_object(
        "ZoneControl:Thermostat",
        "relays",
        zone_or_zonelist_name=zone,
        control_type_schedule_name=model.add_object("Schedule:Constant", "dual setpoint", hourly_value=4),
        control_1_object_type="ThermostatSetpoint:DualSetpoint",
        control_1_name=model.add_object(
            "ThermostatSetpoint:DualSetpoint",
            "relay setpoints",
            heating_setpoint_temperature_schedule_name="heating relay",
            cooling_setpoint_temperature_schedule_name="cooling relay",
        ),
    )


def _add_register(model: Model, zone: str, air_flow: float) -> None:
    terminal_type, unit_type = (
        "AirTerminal:SingleDuct:ConstantVolume:NoReheat",
        "ZoneHVAC:AirDistributionUnit",
    )
    terminal = model.add_object(
        terminal_type,
        f"{zone} register",
        air_inlet_node_name=f"{zone} duct",
        air_outlet_node_name=f"{zone} supply",
        maximum_air_flow_rate=air_flow,
    )
    unit = {
        "zone_equipment_object_type": unit_type,
        "zone_equipment_name": model.add_object(
            unit_type,
            f"{zone} distribution",
            air_distribution_unit_outlet_node_name=f"{zone} supply",
            air_terminal_object_type=terminal_type,
            air_terminal_name=terminal,
        ),
        "zone_equipment_cooling_sequence": 1,
        "zone_equipment_heating_or_no_load_sequence": 1,
    }
    model.add_object(
        "ZoneHVAC:EquipmentConnections",
        f"{zone} connections",
        zone_name=zone,
        zone_conditioning_equipment_list_name=model.add_object(
            "ZoneHVAC:EquipmentList", f"{zone} equipment", equipment=[unit]
        ),
        zone_air_inlet_node_or_nodelist_name=f"{zone} supply",
        zone_air_node_name=f"{zone} air",
        zone_return_air_node_or_nodelist_name=f"{zone} return",
    )


def _add_ducts(model: Model, zones: list[str], air_flow: float) -> None:
    unit = {
        "component_object_type": "AirLoopHVAC:UnitarySystem",
        "component_name": "unit",
        "component_inlet_node_name": "unit inlet",
        "component_outlet_node_name": "unit outlet",
    }
    branch = model.add_object("Branch", "branch", components=[unit])
    model.add_object(
        "AirLoopHVAC",
        "ducts",
        design_supply_air_flow_rate=air_flow,
        branch_list_name=model.add_object("BranchList", "branches", branches=[{"branch_name": branch}]),
        supply_side_inlet_node_name="unit inlet",
        supply_side_outlet_node_names="unit outlet",
        demand_side_inlet_node_names="supply trunk",
        demand_side_outlet_node_name="return trunk",
    )
    outlets = [{"outlet_node_name": f"{zone} duct"} for zone in zones]
    model.add_object("AirLoopHVAC:ZoneSplitter", "splitter", inlet_node_name="supply trunk", nodes=outlets)
    model.add_object(
        "AirLoopHVAC:SupplyPath",
        "supply path",
        supply_air_path_inlet_node_name="supply trunk",
        components=[{"component_object_type": "AirLoopHVAC:ZoneSplitter", "component_name": "splitter"}],
    )
    inlets = [{"inlet_node_name": f"{zone} return"} for zone in zones]
    model.add_object("AirLoopHVAC:ZoneMixer", "mixer", outlet_node_name="return trunk", nodes=inlets)
    model.add_object(
        "AirLoopHVAC:ReturnPath",
        "return path",
        return_air_path_outlet_node_name="return trunk",
        components=[{"component_object_type": "AirLoopHVAC:ZoneMixer", "component_name": "mixer"}],
    )


def add_equipment(model: Model, equipment: Equipment, envelope: Envelope) -> None:
    air_flow = _AIR_FLOW_PER_KW * (
        equipment.cooling_capacity or equipment.heating_capacity or equipment.heater_capacity / 2
    )
    _add_curves(model)
    _add_air_handler(model, equipment, envelope.storeys[0], air_flow)
    for zone, share in envelope.supply_shares.items():
        _add_register(model, zone, share * air_flow)
    _add_ducts(model, list(envelope.supply_shares), air_flow)
