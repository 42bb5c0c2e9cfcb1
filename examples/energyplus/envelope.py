"""The epJSON objects of a rectangular timber house: a zone per storey, an attic and a foundation."""

import math
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

STOREY_HEIGHT = 2.5  # m
_ASPECT_RATIO = 1.5
_FOUNDATION_HEIGHTS = {"slab": 0.0, "crawlspace": 0.9, "basement": 2.4}  # m
_EXPOSED_FOUNDATION_HEIGHT = 0.3  # m
_INSULATION_CONDUCTIVITY = 0.05  # W/(m K), including the framing
_MATERIALS = {  # m, W/(m K), kg/m³, J/(kg K)
    "gypsum": (0.0127, 0.16, 800, 1090),
    "wood": (0.025, 0.12, 510, 1380),
    "furniture": (0.06, 0.12, 640, 1200),
    "concrete": (0.1, 1.8, 2240, 840),
    "carpet": (0.012, 0.06, 200, 1300),
}

Point = tuple[float, float, float]


class Model(defaultdict[str, dict[str, Any]]):
    """An epJSON document."""

    def __init__(self) -> None:
        super().__init__(dict)

    def add_object(self, object_type: str, name: str, /, **fields: Any) -> str:
        self[object_type][name] = fields
        return name


@dataclass(frozen=True)
class Envelope:
    floor_area: float
    """m² above ground."""
    storey_count: int = 1
    foundation: str = "slab"
    """A `slab`, a vented `crawlspace`, or a `basement` that has supply air."""
    wall_resistance: float = 2.0  # m² K/W
    ceiling_resistance: float = 5.3
    foundation_resistance: float = 1.8
    """Of the slab's edge, the floor above a crawlspace or the basement's walls."""
    window_u_factor: float = 2.5  # W/(m² K)
    window_solar_gain: float = 0.45
    window_share: float = 0.14  # of each wall
    air_changes_at_50_pa: float = 7.0
    air_capacitance_multiplier: float = 7.0
    """Light contents that follow the air temperature within minutes."""

    def __post_init__(self) -> None:
        if self.foundation not in _FOUNDATION_HEIGHTS:
            raise ValueError(f"foundation={self.foundation!r} is not one of {list(_FOUNDATION_HEIGHTS)}")
        for name, value in vars(self).items():
            limit = 0.5 if name == "window_share" else math.inf
            if name != "foundation" and not 0 < value < limit:
                raise ValueError(f"{name}={value}; expected a number between 0 and {limit}")

    @property
    def footprint(self) -> float:
        return self.floor_area / self.storey_count

    @property
    def corners(self) -> list[tuple[float, float]]:
        """Counterclockwise from the south-west."""
        depth = math.sqrt(self.footprint / _ASPECT_RATIO)
        return [(0, 0), (_ASPECT_RATIO * depth, 0), (_ASPECT_RATIO * depth, depth), (0, depth)]

    @property
    def storeys(self) -> list[str]:
        """Zone names. The thermostat is in the first."""
        return [f"storey {index + 1}" for index in range(self.storey_count)]

    @property
    def supply_shares(self) -> dict[str, float]:
        weights = dict.fromkeys(self.storeys, 1.0) | (
            {"basement": 0.25} if self.foundation == "basement" else {}
        )
        return {zone: weight / sum(weights.values()) for zone, weight in weights.items()}

    def estimate_heat_loss(self) -> float:
        """Return an installer's estimate in kW/K, which ignores the ground."""
        wall_area = 2 * sum(self.corners[2]) * STOREY_HEIGHT * self.storey_count
        u_factor = self.window_share * self.window_u_factor + (1 - self.window_share) / self.wall_resistance
        infiltration = 0.33 * self.air_changes_at_50_pa / 20 * self.floor_area * STOREY_HEIGHT
        return (wall_area * u_factor + self.footprint / self.ceiling_resistance + infiltration) / 1000


def _add_constructions(model: Model, envelope: Envelope) -> None:
    insulations = {
        f"{part} insulation": (resistance * _INSULATION_CONDUCTIVITY, _INSULATION_CONDUCTIVITY, 60, 1100)
        for part in ("wall", "ceiling", "foundation")
        for resistance in [getattr(envelope, f"{part}_resistance")]
    }
    for name, values in (_MATERIALS | insulations).items():
        fields = dict(zip(("thickness", "conductivity", "density", "specific_heat"), values, strict=True))
        model.add_object("Material", name, roughness="MediumRough", **fields)
    model.add_object(
        "WindowMaterial:SimpleGlazingSystem",
        "glazing",
        u_factor=envelope.window_u_factor,
        solar_heat_gain_coefficient=envelope.window_solar_gain,
    )
    for name, (outside_layer, *layers) in {
        "wall": ["wood", "wall insulation", "gypsum"],
        "attic floor": ["gypsum", "ceiling insulation"],
        "roof": ["wood"],
        "floor": ["gypsum", "wood", "carpet"],
        "insulated floor": ["foundation insulation", "wood", "carpet"],
        "slab": ["concrete", "carpet"],
        "foundation wall": ["concrete", "concrete"],
        "partition": ["gypsum"],
        "furniture": ["furniture"],
        "window": ["glazing"],
    }.items():
        fields = {f"layer_{index}": layer for index, layer in enumerate(layers, 2)}
        model.add_object("Construction", name, outside_layer=outside_layer, **fields)


def _add_surface(
    model: Model, zone: str, surface_type: str, construction: str, boundary: str, points: list[Point]
) -> str:
    """`boundary` is "Outdoors", "Foundation" or a zone. `points` are counterclockwise from outside."""
    fields = {"outside_boundary_condition": boundary}
    if boundary != "Outdoors":
        fields = {
            "outside_boundary_condition": boundary if boundary == "Foundation" else "Zone",
            "outside_boundary_condition_object": boundary,
            "sun_exposure": "NoSun",
            "wind_exposure": "NoWind",
        }
    keys = [f"vertex_{axis}_coordinate" for axis in "xyz"]
    return model.add_object(
        "BuildingSurface:Detailed",
        f"{zone} {surface_type} {len(model['BuildingSurface:Detailed'])}",
        zone_name=zone,
        surface_type=surface_type,
        construction_name=construction,
        vertices=[dict(zip(keys, point, strict=True)) for point in points],
        **fields,
    )


def _list_walls(envelope: Envelope, bottom: float, top: float, inset: float = 0.0) -> list[list[Point]]:
    """`inset` is the share of a wall's length that is left out at each end."""
    walls = []
    for (x1, y1), (x2, y2) in pairwise([*envelope.corners, envelope.corners[0]]):
        dx, dy = inset * (x2 - x1), inset * (y2 - y1)
        left, right = (x1 + dx, y1 + dy), (x2 - dx, y2 - dy)
        walls.append([(*left, top), (*left, bottom), (*right, bottom), (*right, top)])
    return walls


def _add_floor(
    model: Model, envelope: Envelope, zone: str, construction: str, boundary: str, height: float
) -> str:
    points = [(x, y, height) for x, y in reversed(envelope.corners)]
    return _add_surface(model, zone, "Floor", construction, boundary, points)


def _add_zone(model: Model, zone: str, volume: float, air_changes_at_50_pa: float, storey_count: int) -> None:
    """Infiltration follows the wind and the stack effect."""
    model.add_object("Zone", zone, volume=volume)
    model.add_object(
        "ZoneInfiltration:EffectiveLeakageArea",
        f"{zone} leakage",
        zone_or_space_name=zone,
        schedule_name="always",
        effective_air_leakage_area=0.21 * air_changes_at_50_pa * volume,  # cm² at 4 Pa
        stack_coefficient=0.000145 * storey_count,
        wind_coefficient=0.000104 * storey_count**0.4,
    )


def _add_foundation(model: Model, envelope: Envelope) -> None:
    """Kiva solves the ground's two-dimensional heat flow."""
    height = _FOUNDATION_HEIGHTS[envelope.foundation]
    zone = envelope.foundation if height else envelope.storeys[0]
    insulation = {
        "exterior_vertical_insulation_material_name": "foundation insulation",
        "exterior_vertical_insulation_depth": max(height, 0.6),
    }
    model.add_object(
        "Foundation:Kiva",
        "Foundation",
        initial_indoor_air_temperature=12 if zone == "crawlspace" else 21,
        wall_height_above_grade=_EXPOSED_FOUNDATION_HEIGHT,
        footing_wall_construction_name="foundation wall",
        **({} if zone == "crawlspace" else insulation),
    )
    model.add_object(
        "SurfaceProperty:ExposedFoundationPerimeter",
        "perimeter",
        surface_name=_add_floor(model, envelope, zone, "slab", "Foundation", -height),
        exposed_perimeter_calculation_method="ExposedPerimeterFraction",
        exposed_perimeter_fraction=1,
    )
    if height:
        _add_zone(model, zone, envelope.footprint * height, 40 if zone == "crawlspace" else 1, 1)
        for points in _list_walls(envelope, -height, 0):
            _add_surface(model, zone, "Wall", "foundation wall", "Foundation", points)
        construction = "insulated floor" if zone == "crawlspace" else "floor"
        _add_floor(model, envelope, envelope.storeys[0], construction, zone, 0)


def _add_storey(model: Model, envelope: Envelope, index: int) -> None:
    zone, bottom = envelope.storeys[index], index * STOREY_HEIGHT
    volume = envelope.footprint * STOREY_HEIGHT
    _add_zone(model, zone, volume, envelope.air_changes_at_50_pa, envelope.storey_count)
    if index:
        _add_floor(model, envelope, zone, "floor", envelope.storeys[index - 1], bottom)
    sill, head = bottom + 0.3 * STOREY_HEIGHT, bottom + 0.8 * STOREY_HEIGHT
    windows = _list_walls(envelope, sill, head, inset=0.5 - envelope.window_share)
    for points, window in zip(_list_walls(envelope, bottom, bottom + STOREY_HEIGHT), windows, strict=True):
        wall = _add_surface(model, zone, "Wall", "wall", "Outdoors", points)
        model.add_object(
            "FenestrationSurface:Detailed",
            f"{wall} window",
            surface_type="Window",
            construction_name="window",
            building_surface_name=wall,
            **{
                f"vertex_{number}_{axis}_coordinate": value
                for number, point in enumerate(window, 1)
                for axis, value in zip("xyz", point, strict=True)
            },
        )
    for construction, area_ratio in (("partition", 2.0), ("furniture", 0.8)):
        model.add_object(
            "InternalMass",
            f"{zone} {construction}",
            construction_name=construction,
            zone_or_zonelist_name=zone,
            surface_area=area_ratio * envelope.footprint,
        )
    model.add_object(
        "OtherEquipment",
        f"{zone} gains",
        zone_or_zonelist_or_space_or_spacelist_name=zone,
        schedule_name="gains",  # in W/m²
        design_level=envelope.footprint,
        fraction_latent=0.15,
        fraction_radiant=0.35,
    )


def _add_attic(model: Model, envelope: Envelope) -> None:
    eaves, (width, depth) = envelope.storey_count * STOREY_HEIGHT, envelope.corners[2]
    _add_zone(model, "attic", envelope.footprint * depth / 12, 40, 1)
    _add_floor(model, envelope, "attic", "attic floor", envelope.storeys[-1], eaves)
    apex = (width / 2, depth / 2, eaves + depth / 4)
    for _, left, right, _ in _list_walls(envelope, eaves, eaves):
        _add_surface(model, "attic", "Roof", "roof", "Outdoors", [apex, left, right])


def add_envelope(model: Model, envelope: Envelope) -> None:
    model.add_object("Building", "house", terrain="Suburbs", solar_distribution="FullExterior")
    model.add_object(
        "GlobalGeometryRules",
        "rules",
        starting_vertex_position="UpperLeftCorner",
        vertex_entry_direction="Counterclockwise",
        coordinate_system="World",
    )
    model.add_object(
        "ZoneCapacitanceMultiplier:ResearchSpecial",
        "contents",
        temperature_capacity_multiplier=envelope.air_capacitance_multiplier,
        humidity_capacity_multiplier=15,
    )
    _add_constructions(model, envelope)
    _add_foundation(model, envelope)
    for index in range(envelope.storey_count):
        _add_storey(model, envelope, index)
    _add_attic(model, envelope)
    for zone in list(envelope.supply_shares)[1:]:
        model.add_object(
            "ZoneCrossMixing",
            f"{zone} stairs",
            zone_or_space_name=zone,
            source_zone_or_space_name=envelope.storeys[0],
            schedule_name="always",
            design_flow_rate=0.02 if zone == "basement" else 0.1,  # m³/s
        )
