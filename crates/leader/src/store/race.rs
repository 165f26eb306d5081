//! Having one of several machines do an errand, so that an upload waits for no one of them.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use ledgerline_coordinator::MachineId;
use ledgerline_stores::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::LOOK_EVERY;

/// How long the errands of one kind take in one upload.
///
/// Nobody knows how long they should take. So an errand lags once it has taken twice as long as any that other machines have
/// done. While they have done none, just one lags, and its second try finds out.
pub struct Pace {
    /// No errand lags before this.
    least: Duration,
    /// The longest that each machine has taken.
    longest: Mutex<BTreeMap<MachineId, Duration>>,
    has_scout: AtomicBool,
}

impl Pace {
    pub fn new(least: Duration) -> Self {
        Self { least, longest: Mutex::default(), has_scout: AtomicBool::new(false) }
    }

    /// The longest that any machine but this one has taken.
    pub fn of_others(&self, machine: MachineId) -> Option<Duration> {
        self.longest.lock().iter().filter(|(id, _)| **id != machine).map(|(_, &took)| took).max()
    }

    /// Awaits an errand of `machine`, and calls `lags` once if it does.
    pub async fn time<T>(
        &self,
        machine: MachineId,
        lags: &Notify,
        errand: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (began, mut errand) = (Instant::now(), pin!(errand));
        let done = loop {
            if let Ok(done) = timeout(LOOK_EVERY, &mut errand).await {
                break done;
            } else if began.elapsed() >= self.least
                && match self.of_others(machine) {
                    Some(usual) => began.elapsed() >= usual * 2,
                    None => !self.has_scout.swap(true, Ordering::Relaxed),
                }
            {
                lags.notify_one();
                break errand.await;
            }
        };
        done.inspect(|_| {
            let mut longest = self.longest.lock();
            let own = longest.entry(machine).or_default();
            *own = began.elapsed().max(*own);
        })
    }
}

/// Tries the candidates in their order, and gives the first success. The next one begins when one fails, or says that it lags.
/// A machine has one try at a time, since two would share a folder. `judge` hears who has won, and whom that has overtaken.
pub async fn first_of<C, T, F: Future<Output = Result<T>>>(
    mut waiting: VecDeque<(MachineId, C)>,
    mut error: Error,
    try_on: impl Fn(C, Arc<Notify>) -> F,
    judge: impl FnOnce(MachineId, &[MachineId]),
) -> Result<T> {
    let (lags, mut tries, mut at_work) = (Arc::new(Notify::new()), FuturesUnordered::new(), Vec::new());
    loop {
        let next = waiting.iter().position(|(machine, _)| !at_work.contains(machine));
        if let Some((machine, candidate)) = next.and_then(|at| waiting.remove(at)) {
            at_work.push(machine);
            tries.push(try_on(candidate, lags.clone()).map(move |done| (machine, done)));
        }
        tokio::select! {
            ended = tries.next() => {
                let Some((machine, done)) = ended else { return Err(error) };
                let at = at_work.iter().position(|&it| it == machine).expect("it was at work");
                match done {
                    Ok(done) => {
                        judge(machine, &at_work[..at]);
                        return Ok(done);
                    }
                    Err(why) => (error, _) = (why, at_work.remove(at)),
                }
            }
            () = lags.notified() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Each errand has two candidates, which take so many seconds. Gives how long all take, and how many tries they need.
    async fn race(errands: &[[u64; 2]]) -> (u64, usize) {
        let (pace, began, tries) = (&Pace::new(Duration::from_secs(2)), Instant::now(), &Mutex::new(0));
        let race = |(first, seconds): (MachineId, &[u64; 2])| {
            let candidates = (first..).zip(*seconds).map(|it| (it.0, it)).collect();
            let try_on = move |(machine, seconds), lags: Arc<Notify>| async move {
                *tries.lock() += 1;
                pace.time(machine, &lags, sleep(Duration::from_secs(seconds)).map(Ok)).await
            };
            first_of(candidates, Error::TakenOver, try_on, |_, _| {})
        };
        assert!(join_all((0..).zip(errands).map(race)).await.iter().all(Result::is_ok));
        (began.elapsed().as_secs(), *tries.lock())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_machine_is_overtaken_and_large_errands_are_not_done_twice() {
        assert_eq!(race(&[[1, 1]; 9]).await, (1, 9));
        assert_eq!(race(&[[60, 60]; 9]).await, (60, 10));
        assert_eq!(race(&[[9999, 1]]).await, (3, 2));
        assert_eq!(race(&[[60, 60], [60, 9999], [9999, 60]]).await, (180, 5));
    }
}
