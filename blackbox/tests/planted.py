"""Stories that doctor the sample record, each filed under the check that must then fire."""

from collections.abc import Callable

from tests.sample import Sample

Story = Callable[[Sample], None]
VIOLATIONS: list[tuple[str, Story]] = []
ALLOWED: list[Story] = []


def breaks(check: str) -> Callable[[Story], None]:
    return lambda story: VIOLATIONS.append((check, story))


def allowed(story: Story) -> Story:
    ALLOWED.append(story)
    return story
