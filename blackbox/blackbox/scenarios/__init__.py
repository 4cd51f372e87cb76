"""The scenarios. Each is a function that tells one story of faults; `stage` runs the rest."""

import importlib
import pkgutil

from blackbox.scenarios.stage import Scenario

SCENARIOS: dict[str, Scenario] = {
    scenario.name: scenario
    for module in pkgutil.iter_modules(__path__, prefix=f"{__name__}.")
    for scenario in vars(importlib.import_module(module.name)).values()
    if isinstance(scenario, Scenario)
}
