//! Asking the cluster's leader, for any number of pages at once.

use std::sync::Arc;

use axum::http::StatusCode;
use ledgerline_api::client::{self, Client};
use ledgerline_api::{ClusterView, Reply, Request, RunView};
use ledgerline_wire::link::Dialer;
use parking_lot::Mutex;

use crate::results::Recent;

/// How many connections to the leader stay open between requests.
const IDLE_CLIENTS: usize = 4;

/// An answer, or a status with a message for people.
pub type Answer<T> = Result<T, (StatusCode, String)>;

#[derive(Clone)]
pub struct Source {
    /// Never empty. Each request has a client to itself, so that none spends its time-out waiting behind another.
    idle: Arc<Mutex<Vec<Client>>>,
    pub dialer: Dialer,
    pub recent: Arc<Recent>,
}

impl Source {
    pub fn new(client: Client) -> Self {
        Self { dialer: client.dialer().clone(), idle: Arc::new(Mutex::new(vec![client])), recent: Arc::default() }
    }

    pub async fn ask(&self, request: Request) -> Answer<Reply> {
        let mut client = {
            let mut idle = self.idle.lock();
            if let [last] = &idle[..] { last.another() } else { idle.pop().expect("there are several") }
        };
        let reply = client.call(&request).await;
        let mut idle = self.idle.lock();
        // The first is the pattern for new ones, and so must know where the voters are now.
        idle[0] = client.another();
        idle.truncate(IDLE_CLIENTS);
        idle.push(client);
        reply.map_err(|error| match error {
            client::Error::Refused(why) => (StatusCode::NOT_FOUND, why),
            client::Error::Unanswered { .. } => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
        })
    }

    pub async fn everything(&self) -> Answer<(ClusterView, Vec<RunView>)> {
        match (self.ask(Request::Cluster).await?, self.ask(Request::Runs).await?) {
            (Reply::Cluster(cluster), Reply::Runs(runs)) => Ok((*cluster, runs)),
            _ => unexpected(),
        }
    }
}

pub fn unexpected<T>() -> Answer<T> {
    Err((StatusCode::BAD_GATEWAY, "the leader's reply makes no sense here, so it may run another release".into()))
}
