"""Draws the plots of docs/performance.md from runs.csv: one bar for each run."""

import csv
from pathlib import Path

HERE = Path(__file__).parent
TITLES = {
    "commands": "Commands a second on 16 cores, each run",
}
WIDTH_PX, LABEL_PX, LONGEST_BAR_PX, ROW_PX = 640, 110, 460, 16


def draw(title: str, runs: list[tuple[str, int]]) -> str:
    px_per_unit = LONGEST_BAR_PX / max(value for _, value in runs)
    shapes = [f'<text x="10" y="20" font-weight="bold">{title}</text>']
    y = 24
    previous = None
    for series, value in runs:
        if series != previous:
            y += ROW_PX // 2
            shapes.append(f'<text x="10" y="{y + 11}">{series}</text>')
            previous = series
        bar = round(value * px_per_unit)
        shapes.append(f'<rect x="{LABEL_PX}" y="{y}" width="{bar}" height="13" fill="#3b6ea5"/>')
        shapes.append(f'<text x="{LABEL_PX + bar + 5}" y="{y + 11}">{value:,}</text>')
        y += ROW_PX
    head = (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH_PX}" height="{y + 10}"'
        ' font-family="sans-serif" font-size="12">'
    )
    background = '<rect width="100%" height="100%" fill="white"/>'
    return "\n".join([head, background, *shapes, "</svg>\n"])


with (HERE / "runs.csv").open(newline="") as file:
    rows = list(csv.DictReader(file))
for plot, title in TITLES.items():
    runs = [(row["series"], int(row["value"])) for row in rows if row["plot"] == plot]
    (HERE.parent / "images" / f"{plot}.svg").write_text(draw(title, runs))
