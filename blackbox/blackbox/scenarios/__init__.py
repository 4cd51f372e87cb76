"""The scenarios. Each is a function that tells one story of faults; `stage` runs the rest."""

from blackbox.scenarios import clocks, crashes, disks, lanes, members, shares, splits, tasks, teams
from blackbox.scenarios.stage import Scenario

SCENARIOS: dict[str, Scenario] = {
    scenario.name: scenario
    for family in (crashes, splits, disks, clocks, members, shares, lanes, tasks, teams)
    for scenario in vars(family).values()
    if isinstance(scenario, Scenario)
}
