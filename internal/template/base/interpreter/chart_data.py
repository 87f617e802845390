"""Reads a chart's data back from Matplotlib's figure, in the form of the SDK's type Chart.

Matplotlib is imported only once there is a figure, so that a kernel which draws none does not hold it.
"""

import math
import re
from typing import Any

Chart = dict[str, Any]

# A unit ends an axis's label, as in "Time (s)" or "Time [s]".
UNIT = re.compile(r"[(\[]([^()\[\]]+)[)\]]\s*$")


def of_figure(figure: Any) -> Chart:
    charts = [of_axes(axes) for axes in figure.axes if axes.get_label() != "<colorbar>"]
    title = figure._suptitle.get_text() if figure._suptitle else ""
    if len(charts) == 1:
        return {**charts[0], "title": charts[0]["title"] or title}
    return {"type": "superchart", "title": title, "elements": charts}


def of_axes(axes: Any) -> Chart:
    chart: Chart = {"title": axes.get_title()}
    if wedges := wedges_of(axes):
        return {**chart, "type": "pie", "elements": wedges}
    for name, axis in (("x", axes.xaxis), ("y", axes.yaxis)):
        unit = UNIT.search(axis.get_label_text())
        chart[f"{name}_label"] = axis.get_label_text() or None
        chart[f"{name}_unit"] = unit and unit[1]
        chart[f"{name}_scale"] = scale_of(axis)
        chart[f"{name}_ticks"] = values_on(axis, axis.get_ticklocs())
        chart[f"{name}_tick_labels"] = [label.get_text() for label in axis.get_ticklabels()]
    for kind, read in (("bar", bars_of), ("box_and_whisker", boxes_of), ("line", lines_of), ("scatter", dots_of)):
        if elements := read(axes):
            return {**chart, "type": kind, "elements": elements}
    return {**chart, "type": "unknown", "elements": []}


def counts_periods(axis: Any) -> bool:
    """Reports whether pandas has drawn a regular series of times on an axis, whose numbers then count its periods."""
    return type(axis.converter).__name__ == "PeriodConverter" and hasattr(axis, "freq")


def period_at(axis: Any, number: float) -> Any:
    from pandas import Period

    return Period(ordinal=round(number), freq=axis.freq)


def time_of(period: Any) -> str:
    """Returns a period's start in ISO 8601. A Timestamp would not do, since it has only the years 1677 to 2262."""
    rest = period.strftime("-%m-%dT%H:%M:%S.%n").removesuffix("000").removesuffix(".000000")
    return f"{period.year:04}{rest}"


def days_of(period: Any) -> list[str]:
    """Returns a period's first and last day."""
    return [time_of(period.asfreq("D", end)).partition("T")[0] for end in ("start", "end")]


def scale_of(axis: Any) -> str:
    if counts_periods(axis):
        first, last = days_of(period_at(axis, 0))
        return "datetime" if first == last else "categorical"
    if type(axis.converter).__name__ == "DatetimeConverter":  # pandas has its own, which counts days as Matplotlib's does.
        return "datetime"
    by_converter = {"matplotlib.dates": "datetime", "matplotlib.category": "categorical"}
    return by_converter.get(type(axis.converter).__module__, axis.get_scale())


def values_on(axis: Any, numbers: Any) -> list[Any]:
    from matplotlib.dates import num2date

    scale = scale_of(axis)
    has_periods = counts_periods(axis)
    if scale != "datetime" and not has_periods:
        return list(numbers)

    def text_of(number: float) -> str:
        if not has_periods:
            return str(num2date(number).isoformat())
        period = period_at(axis, number)
        # The figure does not know which day of a week or a month the series had, so such a period is given whole.
        return time_of(period) if scale == "datetime" else "/".join(days_of(period))

    return [text_of(number) if number > -math.inf else None for number in numbers]  # A missing time is NaN, or is masked.


def name_of(artist: Any, otherwise: str) -> str:
    label = artist.get_label()
    return label if label and not label.startswith("_") else otherwise


def number_at(edge: float, width: float) -> str:
    """Returns the number that a bar was put at. The figure has only its edge and its width, whose sum is rounded."""
    from numpy import float32, spacing

    position = float(edge) + float(width) / 2
    if not math.isfinite(position):
        return str(position)
    noise = 2 * float(spacing(abs(edge) + abs(width)))
    if abs(position) < 1e16 and abs(position - round(position)) <= noise:
        return str(round(position))
    roundings = [float(f"{position:.{digits}g}") for digits in range(1, 15)]
    numbers = [number for number in roundings if abs(number - position) <= noise] or roundings[-1:]
    # The figure has also forgotten that a number was a float32. Only such a one is equal to a float32 of many digits.
    single = float32(position if abs(position) < 1e38 else 0)
    if abs(float(single) - position) <= noise and float(f"{single:.12g}") != float(single):
        numbers.append(float(str(single)))
    return min((f"{number:.14g}" for number in numbers), key=len)


def label_at(axis: Any, edge: float, width: float = 0) -> str:
    """Returns the name of the category at a bar's middle, or else that position itself."""
    from matplotlib.ticker import FixedLocator

    position = edge + width / 2
    if counts_periods(axis):
        return str(values_on(axis, [position])[0])
    ticks = list(zip(axis.get_ticklocs(), axis.get_ticklabels()))
    if ticks and (scale_of(axis) == "categorical" or isinstance(axis.get_major_locator(), FixedLocator)):
        at, label = min(ticks, key=lambda tick: abs(tick[0] - position))
        if abs(at - position) <= 0.5:
            return str(label.get_text())
    return str(values_on(axis, [position])[0]) if scale_of(axis) == "datetime" else number_at(edge, width)


def points_of(axes: Any, pairs: Any) -> list[Any]:
    return list(zip(values_on(axes.xaxis, pairs[:, 0]), values_on(axes.yaxis, pairs[:, 1])))


def lines_of(axes: Any) -> list[Chart]:
    # A line that spans the axes, as axhline draws, has no points of data.
    lines = [line for line in axes.lines if line.get_transform() is axes.transData and len(line.get_xydata())]
    return [{"label": name_of(line, f"Line {i}"), "points": points_of(axes, line.get_xydata())} for i, line in enumerate(lines)]


def dots_of(axes: Any) -> list[Chart]:
    from matplotlib.collections import PathCollection

    groups = [group for group in axes.collections if isinstance(group, PathCollection)]
    return [{"label": name_of(group, f"Group {i}"), "points": points_of(axes, group.get_offsets())} for i, group in enumerate(groups)]


def wedges_of(axes: Any) -> list[Chart]:
    from matplotlib.patches import Wedge

    return [{"label": w.get_label(), "angle": abs(w.theta2 - w.theta1), "radius": w.r} for w in axes.patches if isinstance(w, Wedge)]


def bars_of(axes: Any) -> list[Chart]:
    from matplotlib.container import BarContainer

    bars = []
    for i, group in enumerate(c for c in axes.containers if isinstance(c, BarContainer)):
        for bar, value in zip(group, group.datavalues):
            if group.orientation == "horizontal":
                label = label_at(axes.yaxis, bar.get_y(), bar.get_height())
            else:
                label = label_at(axes.xaxis, bar.get_x(), bar.get_width())
            bars.append({"label": label, "value": value, "group": name_of(group, f"Group {i}")})
    return bars


def boxes_of(axes: Any) -> list[Chart]:
    """A box plot keeps no data. Each box is drawn as its outline, two whiskers, two caps, a median and the outliers."""
    shapes = [line.get_xydata() for line in axes.lines]
    stride = 6 if axes.patches else 7  # A filled outline is no line.
    if len(shapes) % stride:
        return []
    boxes = []
    for end in range(stride, len(shapes) + 1, stride):
        *strokes, outliers = shapes[end - 6 : end]
        if any(len(stroke) != 2 for stroke in strokes) or axes.lines[end - 1].get_linestyle() != "None":
            return []
        low, high, cap, _, median = strokes
        upright = cap[0][1] == cap[1][1]
        along = 1 if upright else 0
        boxes.append({
            "label": label_at(axes.xaxis if upright else axes.yaxis, low[0][1 - along]),
            "min": low[1][along],
            "first_quartile": low[0][along],
            "median": median[0][along],
            "third_quartile": high[0][along],
            "max": high[1][along],
            "outliers": outliers[:, along],
        })
    return boxes
