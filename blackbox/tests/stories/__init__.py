"""Planted violations, and near misses that must pass, for each module of checks."""

import importlib
import pkgutil

for module in pkgutil.iter_modules(__path__, prefix=f"{__name__}."):
    importlib.import_module(module.name)
