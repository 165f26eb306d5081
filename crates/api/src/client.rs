//! Talking to whichever agent leads the registry.

use std::collections::{BTreeMap, HashSet};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use ledgerline_wire::link::{Dialer, Link, Service, within};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::options::random;
use crate::witness::Witness;
use crate::{REPLY_BYTES, Reply, Request};

/// An agent answers at least this often, if only with [`Reply::Pending`].
pub const ANSWER_EVERY: Duration = Duration::from_secs(2);
/// How long to wait for an answer before looking for another leader.
const ANSWER_LIMIT: Duration = Duration::from_secs(5);
/// How soon after an agent's last word on a link a request must arrive to be [timely](is_timely).
const TIMELY: Duration = ANSWER_LIMIT.saturating_sub(Duration::from_secs(1));
/// The pause before asking the same agent again.
const PAUSE: Duration = Duration::from_millis(100);
/// A request that the leader puts off gets this many tries, however long the leader works on each.
const FEWEST_TRIES: u32 = 3;
/// The pause before an agent is dialled again doubles up to this. A new leader gives machines only seconds to find it.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// How often a search that goes on is reviewed.
pub const REVIEW_EVERY: Duration = Duration::from_secs(10);

const NO_LEADER: &str = "the registry has no leader: are most of its voters up?";
const NO_CLUSTER: &str = "there is no leader, and no agent that answers knows of a cluster. If these machines never had \
                          one, the admin makes it with `ledgerline cluster init`";
const STOPS: &str = "the cluster's registry has gone back in time, and lacks work that it confirmed earlier. It has \
                     stopped for that: its agents' logs tell the admin what to do";
const GOES_ON: &str = "the cluster's registry lacks work that was confirmed to you. It has gone back in time, unless you \
                       have used a copy of it, and so a run's number may now be another run's. Look at `ledgerline ps`, \
                       and then repeat the command";

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The cluster said no.
    #[error("{0}")]
    Refused(String),
    /// There was no answer in time. The request may or may not have taken effect.
    #[error("the cluster did not answer within {patience:?}: {why}")]
    Unanswered {
        /// How long the client tried.
        patience: Duration,
        /// The last thing that went wrong.
        why: String,
    },
}

/// A connection to a cluster that follows its leader.
pub struct Client {
    search: Search,
    link: Option<Link>,
    patience: Duration,
    witness: Option<Arc<Witness>>,
}

impl Client {
    /// A client that starts from `seeds`, each a `host:port`, and tries each request for `patience`.
    pub fn new(dialer: Dialer, seeds: Vec<String>, patience: Duration) -> Self {
        Self { search: Search::new(dialer, seeds), link: None, patience, witness: None }
    }

    /// Makes it keep what the registry confirms, and hold every leader to that.
    #[must_use]
    pub fn with_witness(self, witness: Witness) -> Self {
        Self { witness: Some(witness.into()), ..self }
    }

    /// A client with a connection of its own, which knows the agents that this one knows.
    #[must_use]
    pub fn another(&self) -> Self {
        let mut other = Self::new(self.search.dialer.clone(), self.search.seeds.clone(), self.patience);
        other.search.known.clone_from(&self.search.known);
        other.witness.clone_from(&self.witness);
        other
    }

    /// Its dialer, for moving files.
    pub fn dialer(&self) -> &Dialer {
        &self.search.dialer
    }

    /// Repeats `request` until a leader answers it. The reply is never `Elsewhere`, `Later`, `Pending` or `Refused`.
    pub async fn call(&mut self, request: &Request) -> Result<Reply, Error> {
        let (patience, at_work) = (self.patience, Notify::new());
        tokio::select! {
            answer = self.insist(request, &at_work) => return answer,
            () = until_quiet_for(patience, &at_work) => {}
        }
        Err(Error::Unanswered { patience, why: self.search.trouble.clone() })
    }

    async fn ask(&self, link: &mut Link, is_new: bool, request: &Request, at_work: &Notify) -> io::Result<Reply> {
        let witness = self.witness.as_deref();
        if let Some(it) = witness.filter(|_| is_new) {
            match exchange(link, &Request::Witness(it.known()), at_work, witness).await? {
                Reply::Done => {}
                Reply::GoneBack { goes_on: false } => return Ok(Reply::Refused(STOPS.into())),
                Reply::GoneBack { goes_on: true } => {
                    it.forget();
                    return Ok(Reply::Refused(GOES_ON.into()));
                }
                other => return Ok(other),
            }
        }
        exchange(link, request, at_work, witness).await
    }

    async fn insist(&mut self, request: &Request, at_work: &Notify) -> Result<Reply, Error> {
        let (mut put_off_since, mut tries) = (None, 0);
        loop {
            // The link is put back only between requests, so that a dropped future can't leave half a frame in it.
            let is_new = self.link.is_none();
            let mut link = match self.link.take() {
                Some(link) => link,
                None => self.search.leader().await.map_err(|error| Error::Refused(error.to_string()))?.1,
            };
            match self.ask(&mut link, is_new, request, at_work).await {
                Err(error) => self.search.trouble = format!("the registry's leader: {error}"),
                Ok(Reply::Elsewhere(voters, _)) => self.search.known.extend(voters),
                Ok(reply) => {
                    self.link = Some(link);
                    match reply {
                        Reply::Later(why) => self.search.trouble = why,
                        Reply::Refused(why) => return Err(Error::Refused(why)),
                        reply => return Ok(reply),
                    }
                    // A leader that is at work is waited for, but not one whose every try fails after a while.
                    tries += 1;
                    if put_off_since.get_or_insert_with(Instant::now).elapsed() > self.patience && tries >= FEWEST_TRIES
                    {
                        return Err(Error::Unanswered { patience: self.patience, why: self.search.trouble.clone() });
                    }
                }
            }
            sleep(PAUSE).await;
        }
    }
}

/// The time is counted in steps, so that a pause of this process, as in a suspended job, is not taken for the cluster's.
async fn until_quiet_for(patience: Duration, at_work: &Notify) {
    let mut left = patience;
    while !left.is_zero() {
        let is_at_work = timeout(PAUSE.min(left), at_work.notified()).await.is_ok();
        left = if is_at_work { patience } else { left.saturating_sub(PAUSE) };
    }
}

/// Whether an agent may obey a request that arrives when it has said nothing on that link for this long.
///
/// A client that gives a link up repeats its request elsewhere, but its kernel may yet deliver the first copy, which
/// would undo the user's next command. A request that is timely was sent too lately to have been given up.
pub fn is_timely(request: &Request, quiet: Duration) -> bool {
    use Request as R;
    match request {
        R::Cancel(..)
        | R::Resume(..)
        | R::Remove(..)
        | R::Discard(..)
        | R::RemoveLost(..)
        | R::Move(..)
        | R::Stand(..)
        | R::Revoke(..)
        | R::Found
        | R::Limit(..)
        | R::AllowHigh(..) => quiet < TIMELY,
        // These change nothing, or only once. A submission may take long to arrive.
        R::Leader
        | R::Cluster
        | R::Locate(..)
        | R::Submit(..)
        | R::Restock(..)
        | R::Runs
        | R::Run(..)
        | R::Wait(..)
        | R::Log(..)
        | R::NodeLog(..)
        | R::Timeline(..)
        | R::Results(..)
        | R::EarlyParts(..)
        | R::Witness(..)
        | R::Names(..) => true,
    }
}

async fn exchange(
    link: &mut Link,
    request: &Request,
    at_work: &Notify,
    witness: Option<&Witness>,
) -> io::Result<Reply> {
    let mut reply = link.call(request, REPLY_BYTES, ANSWER_LIMIT).await?;
    loop {
        match reply {
            Reply::Pending => at_work.notify_one(),
            Reply::Confirmed(confirmation) => _ = witness.filter(|it| it.hear(confirmation)).map(Witness::store),
            reply => return Ok(reply),
        }
        reply = within(ANSWER_LIMIT, link.recv(REPLY_BYTES)).await?;
    }
}

/// The addresses that `name`, a `host:port`, stands for.
pub async fn resolve(name: &str) -> io::Result<Vec<SocketAddr>> {
    let found = tokio::net::lookup_host(name).await;
    found.map(Iterator::collect).map_err(|error| io::Error::new(error.kind(), format!("{name}: {error}")))
}

/// The agents that may know the leader.
pub struct Search {
    /// Dials with the client's credentials.
    pub dialer: Dialer,
    seeds: Vec<String>,
    /// The agents that it has heard of, besides the seeds.
    pub known: HashSet<SocketAddr>,
    /// The agents whose last answer was that they know of no voter, as with an empty disk.
    pub empty: HashSet<SocketAddr>,
    /// The last reason why no leader was found.
    pub trouble: String,
}

/// A host name or an address.
type Place = String;

impl Search {
    /// Starts from `seeds`, each a `host:port`.
    pub fn new(dialer: Dialer, seeds: Vec<String>) -> Self {
        Self { dialer, seeds, known: HashSet::new(), empty: HashSet::new(), trouble: "no agent answers".into() }
    }

    /// Asks all agents that it knows of at once, so that a silent one costs no time, until one says that it leads.
    /// It fails only if they all refuse these credentials.
    pub async fn leader(&mut self) -> io::Result<(SocketAddr, Link)> {
        self.leader_with(|_| Vec::new()).await
    }

    /// The same, with a `review` that is called every [`REVIEW_EVERY`] and may name more seeds. Each agent that answers
    /// is dialled only once, however long the search takes.
    pub async fn leader_with(
        &mut self,
        mut review: impl FnMut(&Self) -> Vec<String>,
    ) -> io::Result<(SocketAddr, Link)> {
        let (dialer, mut next_review) = (self.dialer.clone(), Instant::now() + REVIEW_EVERY);
        let (mut asked, mut asking) = (HashSet::new(), FuturesUnordered::new());
        let mut places = Vec::from_iter(self.known.iter().map(SocketAddr::to_string).chain(self.seeds.clone()));
        let (mut refusers, mut waits, mut heard) = (BTreeMap::new(), BTreeMap::new(), false);
        loop {
            let new = places.drain(..).filter(|place| asked.insert(place.clone()));
            asking.extend(new.map(|place| ask(&dialer, place, None, Duration::ZERO)));
            let (place, paused, answer) = tokio::select! {
                answered = asking.next() => answered.ok_or_else(|| io::Error::other("no address of an agent was given"))?,
                () = sleep_until(next_review) => {
                    (places, next_review, heard) = (review(self), Instant::now() + REVIEW_EVERY, false);
                    continue;
                }
            };
            self.empty.retain(|address| address.to_string() != place);
            waits.remove(&place);
            let link = match answer {
                Ok((link, Reply::Elsewhere(voters, why))) => {
                    waits.extend(why.map(|why| (place.clone(), why)));
                    self.empty.extend(link.socket().peer_addr().ok().filter(|_| voters.is_empty()));
                    places.extend(voters.iter().map(SocketAddr::to_string));
                    self.known.extend(voters);
                    heard = true;
                    self.trouble = match waits.first_key_value() {
                        Some((agent, why)) => format!("the registry has no leader. The agent at {agent} says: {why}"),
                        None => if self.known.is_empty() { NO_CLUSTER } else { NO_LEADER }.into(),
                    };
                    // The leader may be among those, as when only this machine has been upgraded from 0.6.
                    refusers.remove(&place);
                    self.trouble.extend(refusers.values().take(1).map(|why| format!(" (An agent refuses: {why})")));
                    Some(link)
                }
                Ok((link, Reply::Leading(others))) => match link.socket().peer_addr() {
                    Ok(address) => {
                        self.known.extend(others);
                        return Ok((address, link));
                    }
                    Err(_) => None,
                },
                Ok(_) => None,
                Err(error) => {
                    if error.kind() == ErrorKind::PermissionDenied
                        && refusers.insert(place.clone(), error.to_string()).is_none()
                        && refusers.len() == asked.len()
                    {
                        return Err(error);
                    }
                    if !heard {
                        self.trouble = error.to_string();
                    }
                    None
                }
            };
            let pause = if link.is_some() { PAUSE } else { (paused * 2).clamp(PAUSE, LONGEST_PAUSE) };
            asking.push(ask(&dialer, place, link, pause));
        }
    }
}

async fn dial(dialer: &Dialer, place: &str) -> io::Result<Link> {
    let addresses = resolve(place).await?.into_iter();
    let dials: Vec<_> = addresses.map(|address| Box::pin(dialer.dial(address, Service::Client))).collect();
    if dials.is_empty() {
        return Err(io::Error::other(format!("{place} has no address")));
    }
    Ok(futures_util::future::select_ok(dials).await?.0)
}

/// Asks the agent at `place`, a `host:port`, once, whether it leads or not.
pub async fn ask_agent(dialer: &Dialer, place: &str, request: &Request) -> io::Result<Reply> {
    exchange(&mut within(ANSWER_LIMIT, dial(dialer, place)).await?, request, &Notify::new(), None).await
}

/// Asks one agent whether it leads, after a random part of `pause`, so that a cluster's machines don't ask in step.
async fn ask(
    dialer: &Dialer,
    place: Place,
    link: Option<Link>,
    pause: Duration,
) -> (Place, Duration, io::Result<(Link, Reply)>) {
    if !pause.is_zero() {
        sleep(pause.mul_f64(0.5 + f64::from(u8::from_le_bytes(random())) / 512.0)).await;
    }
    let answer = async {
        let mut link = match link {
            Some(link) => link,
            None => dial(dialer, &place).await?,
        };
        let reply = exchange(&mut link, &Request::Leader, &Notify::new(), None).await?;
        Ok((link, reply))
    };
    let answer = answer.await;
    (place, pause, answer)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

    use ledgerline_wire::credentials::{Credentials, Role};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn patience_runs_out_although_the_leader_works_on_each_try_before_it_fails() {
        let machine = Credentials::new_cluster().unwrap().issue(Role::Machine).unwrap();
        let (dialer, listener) = (Dialer::new(&machine).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let mut client = Client::new(dialer, vec![listener.local_addr().unwrap().to_string()], 10 * PAUSE);
        let answer = |_, mut link: Link| async move {
            link.recv::<Request>(REPLY_BYTES).await?;
            link.send(&Reply::Leading(Vec::new())).await?;
            for _ in 0..30 {
                link.recv::<Request>(REPLY_BYTES).await?;
                link.send(&Reply::Pending).await?;
                link.send(&Reply::Later("the store is away".into())).await?;
            }
            link.recv::<Request>(REPLY_BYTES).await?;
            link.send(&Reply::Refused("too many tries".into())).await
        };
        tokio::spawn(async move { ledgerline_wire::link::serve(listener, &machine, answer).await });
        assert!(matches!(client.call(&Request::Cluster).await, Err(Error::Unanswered { .. })));
    }

    #[tokio::test]
    async fn a_refusal_is_named_though_another_agent_answers() {
        let [own, other] = [(); 2].map(|()| Credentials::new_cluster().unwrap().issue(Role::Machine).unwrap());
        let (dialer, mut seeds) = (Dialer::new(&own).unwrap(), Vec::new());
        for machine in [own, other] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            seeds.push(listener.local_addr().unwrap().to_string());
            let answer = |_, mut link: Link| async move {
                loop {
                    link.recv::<Request>(REPLY_BYTES).await?;
                    link.send(&Reply::Elsewhere(Vec::new(), None)).await?;
                }
            };
            tokio::spawn(async move { ledgerline_wire::link::serve(listener, &machine, answer).await });
        }
        let (mut search, (tell, mut told)) = (Search::new(dialer, seeds), tokio::sync::mpsc::unbounded_channel());
        let review = |search: &Search| {
            tell.send(search.trouble.clone()).unwrap();
            Vec::new()
        };
        let trouble = tokio::select! {
            _ = search.leader_with(review) => panic!("there is no leader"),
            trouble = told.recv() => trouble.unwrap(),
        };
        assert!(trouble.contains("An agent refuses") && trouble.contains("not a machine of the cluster"), "{trouble}");
    }

    #[tokio::test]
    async fn a_pause_of_the_clients_own_process_uses_up_no_patience() {
        let machine = Credentials::new_cluster().unwrap().issue(Role::Machine).unwrap();
        let (dialer, listener) = (Dialer::new(&machine).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let patience = 30 * PAUSE;
        let mut client = Client::new(dialer, vec![listener.local_addr().unwrap().to_string()], patience);
        let answer = move |_, mut link: Link| async move {
            link.recv::<Request>(REPLY_BYTES).await?;
            link.send(&Reply::Leading(Vec::new())).await?;
            link.recv::<Request>(REPLY_BYTES).await?;
            // Both ends share this one thread.
            static SUSPENSION: std::sync::Once = std::sync::Once::new();
            SUSPENSION.call_once(|| std::thread::sleep(patience));
            sleep(PAUSE).await;
            link.send(&Reply::Done).await
        };
        tokio::spawn(async move { ledgerline_wire::link::serve(listener, &machine, answer).await });
        assert!(matches!(client.call(&Request::Cluster).await, Ok(Reply::Done)));
    }

    #[tokio::test]
    async fn an_agent_is_dialled_once_although_the_search_outlasts_a_review() {
        let machine = Credentials::new_cluster().unwrap().issue(Role::Machine).unwrap();
        let (dialer, listener) = (Dialer::new(&machine).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (address, state) =
            (listener.local_addr().unwrap(), Arc::new((AtomicUsize::new(0), AtomicBool::new(false))));
        let shared = state.clone();
        let answer = move |_, mut link: Link| {
            let state = shared.clone();
            async move {
                state.0.fetch_add(1, SeqCst);
                loop {
                    link.recv::<Request>(REPLY_BYTES).await?;
                    let reply = if state.1.load(SeqCst) {
                        Reply::Leading(Vec::new())
                    } else {
                        Reply::Elsewhere(Vec::new(), None)
                    };
                    link.send(&reply).await?;
                }
            }
        };
        tokio::spawn(async move { ledgerline_wire::link::serve(listener, &machine, answer).await });
        let review = |search: &Search| {
            assert_eq!(search.empty, [address].into());
            state.1.store(true, SeqCst);
            vec![address.to_string()]
        };
        let (leader, _) = Search::new(dialer, vec![address.to_string()]).leader_with(review).await.unwrap();
        assert_eq!((leader, state.0.load(SeqCst)), (address, 1));
    }
}
