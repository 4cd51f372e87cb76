"""The scenarios. Each is a function that tells one story of faults; `stage` runs the rest."""

from blackbox.scenarios import crashes, disks, features, splits, teams
from blackbox.scenarios.stage import Scenario

SCENARIOS: dict[str, Scenario] = {
    scenario.name: scenario
    for family in (crashes, splits, disks, features, teams)
    for scenario in vars(family).values()
    if isinstance(scenario, Scenario)
}
