"""A driver.front_end.Runahead whose fork is a copy of the Session and of the program's variables."""

import copy

from reorder.driver.entry import Prediction
from reorder.driver.frontend import session as session_module
from reorder.driver.frontend.registers import RegisterFile
from reorder.driver.frontend.views import ViewTracker
from reorder.primitives.stage import encode_inline, make_decoder
from tests.simulation.processes import FrontEndLock
from tests.simulation.programs import OPERATION_WEIGHTS, Statement

_decode_prediction = make_decoder(Prediction)


class _ForkExit(BaseException):
    pass


class _Fork:
    """The Runahead of the copy. Like the real fork, it ends at a side effect or a sync point."""

    is_child = True

    def __init__(self, session):
        self.predictions = []
        self._core = session.core

    def send_prediction(self, entry):
        if entry.side_effects or self._core.kernels.has_effectful_kernel(entry):
            raise _ForkExit
        prediction = Prediction(entry.ordinal, entry.load, entry.make_descriptor(), entry.encode_uploads())
        self.predictions.append(encode_inline(prediction))

    def stop(self, reason):
        raise _ForkExit


def _copy_program_state(session, variables):
    session.queue.prepare_operation()
    session.queue.log_drops()
    child, queue = copy.copy(session), copy.copy(session.queue)
    child.lock = queue.lock = FrontEndLock()
    queue.is_predicting, queue.runahead, queue.batch = True, _Fork(session), list(queue.batch)
    queue.views = ViewTracker()
    queue.registers = RegisterFile(child, {item.key: item.value for item in session.get_registers()})
    child.use_queue(queue)
    child_variables = {}
    for name, variable in variables.items():
        array = object.__new__(type(variable.array))
        for slot in set(array.__slots__) - {"__weakref__"}:
            setattr(array, slot, getattr(variable.array, slot))
        array.register = child.registers.orphans[variable.key]
        child_variables[name] = variable._replace(array=array)
    child.registers.orphans.clear()
    return child, child_variables


class SimulatedRunahead:
    is_child = False

    def __init__(self, session, random):
        self._session = session
        self._backend = session.backend
        self._random = random
        self._prepared = []
        self._attempt = None
        self._last_ordinal = 0

    def prepare_fork(self, steps, variables, size):
        """Run the next steps in a copy. run_ahead sends the result, if the first step waits."""
        random = self._random
        self._prepared = []
        if self._session.queue.ordinal < self._last_ordinal and random.random() < 0.9:
            return
        child, variables = _copy_program_state(self._session, variables)
        wrong_index = random.choice([None, None, steps[0].index + random.randint(1, 4)])
        is_doomed = False
        session_module.activate_session(child)
        try:
            for step in steps[: random.randint(2, 9)]:
                if step.kind not in OPERATION_WEIGHTS:
                    child.enter_sync_point()
                if step.index == wrong_index:
                    step = step._replace(
                        seed=step.seed + 1, kind=random.choice([step.kind, "failure", "map"])
                    )
                statement = Statement(step, variables, size, is_doomed)
                statement.execute()
                is_doomed = is_doomed or bool(statement.operation and statement.operation.error)
                del statement
        except _ForkExit:
            pass
        finally:
            session_module._open_sessions.remove(child)
        self._prepared = child.runahead.predictions

    def look_ahead(self):
        """Predict no consumer of a result that is not stored, as after a fork that has failed."""
        return []

    def run_ahead(self, entry, is_done):
        predictions, self._prepared = list(map(_decode_prediction, self._prepared)), []
        if predictions and not entry.side_effects:
            self.stop("new fork")
            self._attempt = [prediction for prediction in predictions if prediction.ordinal > entry.ordinal]
            self._last_ordinal = predictions[-1].ordinal
            self._backend.post_call(self._schedule_prediction, self._attempt)

    def _schedule_prediction(self, attempt):
        delay = self._random.expovariate(self._random.choice([300, 30000, 30000]))
        self._backend.process.call_later(delay, self._backend.run_callback, self._deliver_prediction, attempt)

    def _deliver_prediction(self, attempt):
        if attempt is self._attempt and attempt and self._backend.core.add_prediction(attempt.pop(0)):
            self._schedule_prediction(attempt)

    def stop(self, reason):
        if self._attempt is not None:
            self._attempt, self._last_ordinal = None, 0
            self._backend.post_call(self._backend.core.discard_predictions)
