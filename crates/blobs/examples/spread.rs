//! Times the spreading of one blob from one store to many: `spread MACHINES BYTES`.
//!
//! Machine `i` listens on port 20000 + `i` of loopback, so that `spread.sh` can give each a link of its own.

use std::error::Error;
use std::net::SocketAddr;
use std::time::Instant;

use futures_util::future::try_join_all;
use ledgerline_blobs::Store;
use ledgerline_wire::credentials::{Credentials, Role};
use ledgerline_wire::link::{self, Dialer};

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<(), Box<dyn Error>> {
    let number = |index| std::env::args().nth(index).and_then(|text| text.parse().ok()).ok_or("give MACHINES BYTES");
    let (machines, bytes): (usize, usize) = (number(1)?, number(2)?);
    let credentials = Credentials::new_cluster()?.issue(Role::Machine)?;
    let dir = tempfile::tempdir()?;
    let address = |index| SocketAddr::from(([127, 0, 0, 1], 20000 + index as u16));
    let mut stores = Vec::new();
    for index in 0..=machines {
        let store = Store::open(dir.path().join(index.to_string()), address(index), Dialer::new(&credentials)?)?;
        let (listener, credentials) = (tokio::net::TcpListener::bind(address(index)).await?, credentials.clone());
        stores.push(store.clone());
        let handle = move |_, link| {
            let store = store.clone();
            async move { store.serve(link).await }
        };
        tokio::spawn(async move { link::serve(listener, &credentials, handle).await });
    }
    std::fs::write(dir.path().join("file"), vec![7; bytes])?;
    let (blob, source) = (stores[0].import(dir.path().join("file")).await?, [address(0)]);
    let began = Instant::now();
    let fetches = stores.drain(1..).map(|store| tokio::spawn(async move { store.fetch(blob, &source).await }));
    try_join_all(fetches).await?.into_iter().collect::<Result<(), _>>()?;
    println!("{bytes} bytes to {machines} machines: {:.2} s", began.elapsed().as_secs_f64());
    Ok(())
}
