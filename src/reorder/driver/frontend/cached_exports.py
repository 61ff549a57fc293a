"""Plans the variant of a launch that writes its result to scratch from inputs in the cache.

Both variants write the same objects, so the I/O thread can select either at each dispatch.
"""

from reorder.driver.call_site import capture_caller_state
from reorder.driver.entry import CachePlan, Load
from reorder.driver.frontend.batch import make_log_record
from reorder.driver.frontend.cache_planning import CachePlanner, StorageBudget
from reorder.driver.frontend.cached_selections import separate_points
from reorder.driver.frontend.front_end import FrontEnd
from reorder.driver.frontend.progressive_release import ReplacementHistory
from reorder.driver.frontend.result_cache import find_ordinary_ends
from reorder.driver.frontend.scratch_passes import ScratchPlanner
from reorder.driver.launch import Launch
from reorder.primitives.stage import count_peak_bytes


def plan_cached_export(session: FrontEnd, launch: Launch, ordinary: ScratchPlanner) -> CachePlan | None:
    """launch is from copy_launch, and is changed. ordinary has planned the original."""
    if launch.properties.has_side_effects or not (items := session.result_cache.get_readable_items()):
        return None
    cache_planner = CachePlanner(
        launch, items, StorageBudget(0, 0, 0), session.allocate_temporary_serial, None, ReplacementHistory()
    )
    if not (reads := cache_planner.substitute_cached_inputs()):
        return None
    (planner := ordinary.create_alternative(launch)).rewrite_launch()
    for stage in launch.stages:
        stage.operands = stage.map_operands(separate_points).operands
    record = make_log_record(launch, capture_caller_state(launch.module_name, launch.origin.lineno, session))
    return CachePlan(
        list(record.stages),
        Load(1, record.load.tasks, count_peak_bytes(launch.stages)),
        [item.result for item in reads],
        [],
        {item.values: item.get_original() for item in reads},
        find_ordinary_ends(ordinary.stage_indices, planner.stage_indices),
    )
