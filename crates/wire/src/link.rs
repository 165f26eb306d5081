//! Connections to an agent's one port: mutual TLS, then a frame that names the service, then the agent's verdict.
//!
//! A peer that doesn't offer Ledgerline's ALPN protocol, such as `curl` with a credentials file, sends no such frame
//! and gets [`Service::Http`]. Each [`Protocol`] has a name there, and a link gets the newest that both ends speak.
//! All releases also share one name, under which the agent only says why it refuses.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, Interest, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::{JoinSet, unconstrained};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::credentials::{Credentials, Role};
use crate::frame::{Build, Protocol};
use crate::node::Switchboard;
use crate::unproved::Unproved;
use crate::{frame, socket, starvation, tls};

const ALPN_ANY_RELEASE: &[u8] = b"ledgerline";
/// The version of the two frames that are sent under [`ALPN_ANY_RELEASE`]. It never changes.
const ANY_RELEASE_FRAME: u8 = 2;
const OPENING_FRAME_LIMIT: usize = 1024;
/// How long a peer has to prove who it is.
const ACCEPT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long [`Dialer::dial`] waits.
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// The registry's replication. Machines only.
    Raft,
    /// Content-addressed files.
    Blobs,
    /// An agent's session with another. Machines only.
    Agent,
    /// A user's commands.
    Client,
    /// HTTP/1.1.
    Http,
    /// Writing a run's results to a bucket.
    Delivery,
    /// Sending large packets back, to show that they get through. Machines only.
    Probe,
}

impl Service {
    fn admits(self, role: &Role) -> Result<(), String> {
        match self {
            Self::Raft | Self::Agent | Self::Probe if *role != Role::Machine => {
                Err(format!("only machines may use the {self:?} service, and these credentials are for {role}"))
            }
            _ => Ok(()),
        }
    }
}

/// An encrypted connection whose other end has proved its [`Role`]. Raw writes need a flush.
pub struct Link {
    // rustls reads 4 KiB at a time, so the buffer goes beneath it.
    stream: Box<TlsStream<BufReader<TcpStream>>>,
    peer: Role,
    protocol: Protocol,
}

/// A protocol's name in TLS. Releases up to 0.6 had their own number there.
fn alpn(protocol: Protocol) -> Vec<u8> {
    format!("ledgerline/protocol-{}", protocol.0).into()
}

/// The names that this build offers, the best first.
fn alpn_names() -> Vec<Vec<u8>> {
    Build::this().protocols.newest_first().map(alpn).chain([ALPN_ANY_RELEASE.into()]).collect()
}

impl Link {
    fn new(stream: TlsStream<BufReader<TcpStream>>) -> io::Result<Self> {
        let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let peer = shown.and_then(Role::named_in).ok_or_else(|| refusal("the peer's certificate names no role"))?;
        let (ours, name) = (Build::this().protocols, stream.get_ref().1.alpn_protocol());
        let protocol = ours.newest_first().find(|&it| name == Some(&alpn(it))).unwrap_or(ours.oldest);
        Ok(Self { stream: Box::new(stream), peer, protocol })
    }

    /// The protocol in which it sends.
    pub fn protocol(&self) -> Protocol {
        self.protocol
    }

    /// Who is at the other end.
    pub fn peer(&self) -> &Role {
        &self.peer
    }

    /// The shortest time that a packet has taken to be answered, or none if the system doesn't say.
    pub fn round_trip(&self) -> Duration {
        /// In Linux's `struct tcp_info`, the 32-bit word of `tcpi_min_rtt`, which is all ones until there is one.
        const SHORTEST: usize = 37;
        let mut info = [0_u32; SHORTEST + 1];
        let (socket, mut length) =
            (std::os::fd::AsRawFd::as_raw_fd(self.socket()), size_of_val(&info) as libc::socklen_t);
        // SAFETY: the kernel writes at most `length` bytes, which `info` has.
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut length) };
        Duration::from_micros(if info[SHORTEST] == u32::MAX { 0 } else { info[SHORTEST].into() })
    }

    /// The socket, for its addresses.
    pub fn socket(&self) -> &TcpStream {
        self.stream.get_ref().0.get_ref()
    }

    /// Has the caller's runtime watch the socket, so that the one which accepted it can't hold it up.
    pub fn move_here(&mut self) -> io::Result<()> {
        let socket = self.stream.get_mut().0.get_mut();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    /// Sends one frame.
    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        frame::write_in(self.protocol, self, message).await
    }

    /// Receives one frame of at most `limit` bytes. Cancelling it spoils the link.
    pub async fn recv<T: DeserializeOwned>(&mut self, limit: usize) -> io::Result<T> {
        frame::read_async(self, limit).await
    }

    fn is_named(&self, name: &[u8]) -> bool {
        self.stream.get_ref().1.alpn_protocol() == Some(name)
    }

    /// Whether its ends have a protocol in common.
    fn has_agreed(&self) -> bool {
        self.is_named(&alpn(self.protocol))
    }

    async fn send_to_any_release(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut frame = frame::encode(message)?;
        frame[0] = ANY_RELEASE_FRAME;
        self.write_all(&frame).await?;
        self.flush().await
    }

    async fn recv_from_any_release<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        self.read_u8().await?;
        frame::read_async(&mut [self.protocol.0].chain(self), OPENING_FRAME_LIMIT).await
    }

    /// Sends a request and receives its reply. After an error the link must be dropped.
    pub async fn call<T: DeserializeOwned>(
        &mut self,
        request: &impl Serialize,
        limit: usize,
        timeout: Duration,
    ) -> io::Result<T> {
        within(timeout, async {
            self.send(request).await?;
            self.recv(limit).await
        })
        .await
    }
}

/// Gives `work` a time limit, past which it fails with [`ErrorKind::TimedOut`]. A [starved](starvation) process gives it more.
pub async fn within<T>(limit: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::select! {
        biased;
        done = work => done,
        () = unconstrained(starvation::sleep(limit)) => {
            Err(io::Error::new(ErrorKind::TimedOut, format!("no answer within {limit:?}")))
        }
    }
}

/// Opens links to agents. It accepts only machines of its own cluster as the other end.
#[derive(Clone)]
pub struct Dialer(TlsConnector);

impl Dialer {
    /// A dialer that shows these credentials.
    pub fn new(credentials: &Credentials) -> io::Result<Self> {
        let mut config = credentials.client_config()?;
        config.alpn_protocols = alpn_names();
        Ok(Self(Arc::new(config).into()))
    }

    /// Connects, within a few seconds. [`ErrorKind::PermissionDenied`] means that trying again won't help.
    pub async fn dial(&self, address: SocketAddr, service: Service) -> io::Result<Link> {
        let dial = async {
            let socket = buffered(TcpStream::connect(address).await?)?;
            let mut link = Link::new(self.0.connect(tls::any_server(), socket).await.map_err(explain)?.into())?;
            if !link.has_agreed() {
                link.send_to_any_release(&service).await?;
                // Only the first release admits a peer under that name.
                let verdict: Result<(), String> = link.recv_from_any_release().await?;
                let why = verdict.err().unwrap_or_else(|| "the cluster runs release 0.1.0 of Ledgerline".into());
                let Build { release, protocols } = Build::this();
                return Err(refusal(&format!("{why}. This is {release}, which speaks {protocols}")));
            }
            link.send(&service).await?;
            link.recv::<Result<(), String>>(OPENING_FRAME_LIMIT).await?.map_err(|why| refusal(&why))?;
            Ok(link)
        };
        within(DIAL_TIMEOUT, dial).await.map_err(|error| io::Error::new(error.kind(), format!("{address}: {error}")))
    }
}

/// Runs `handle` in a task of its own for each connection that is admitted. Dropping the future ends them all.
///
/// It returns only if `credentials` are not a machine's. A handler's error just closes its connection.
pub async fn serve<H, F>(listener: TcpListener, credentials: &Credentials, handle: H) -> io::Result<()>
where
    H: Fn(Service, Link) -> F + Send + Sync + 'static,
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    serve_with_nodes(listener, credentials, Switchboard::default(), handle).await
}

/// The same on a port that `nodes` share.
pub async fn serve_with_nodes<H, F>(
    listener: TcpListener,
    credentials: &Credentials,
    nodes: Switchboard,
    handle: H,
) -> io::Result<()>
where
    H: Fn(Service, Link) -> F + Send + Sync + 'static,
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    // A whole cluster may dial at once, and a dial that finds the queue full waits a second. The kernel caps this.
    socket2::SockRef::from(&listener).listen(i32::MAX)?;
    let mut config = credentials.server_config()?;
    config.alpn_protocols = [alpn_names(), vec![b"http/1.1".to_vec()]].concat();
    let shared = Arc::new((TlsAcceptor::from(Arc::new(config)), nodes, handle));
    let (mut connections, mut unproved) = (JoinSet::new(), Unproved::new(1));
    // One more than the limit, for the connection that takes another's place. The next waits until that has closed.
    let places = Arc::new(Semaphore::new(unproved.limit + 1));
    loop {
        let place = places.clone().acquire_owned().await.expect("it is never closed");
        let Ok((socket, from)) = listener.accept().await else {
            // Descriptors have run out, most likely. Time-outs will free some.
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        let (shared, (end, crowded_out)) = (shared.clone(), oneshot::channel::<()>());
        drop(unproved.admit(from.ip(), end, |end| !end.is_closed()));
        connections.spawn(async move {
            let (acceptor, nodes, handle) = &*shared;
            let admitted = tokio::select! {
                admitted = within(ACCEPT_TIMEOUT, admit(acceptor, nodes, socket)) => admitted?,
                _ = crowded_out => return Ok(()),
            };
            drop(place);
            let Some((service, link)) = admitted else { return Ok(()) };
            handle(service, link).await
        });
    }
}

/// Gives `None` for a connection that has gone to one of the `nodes`, or whose peer has hung up.
async fn admit(acceptor: &TlsAcceptor, nodes: &Switchboard, socket: TcpStream) -> io::Result<Option<(Service, Link)>> {
    let Some(socket) = nodes.put_through(socket).await? else { return Ok(None) };
    // An agent that was paused or cut off finds thousands of dials that were given up meanwhile.
    if socket.ready(Interest::READABLE).await?.is_read_closed() {
        return Ok(None);
    }
    let mut link = Link::new(acceptor.accept(buffered(socket)?).await?.into())?;
    if link.is_named(ALPN_ANY_RELEASE) {
        let Build { release, protocols } = Build::this();
        let why = format!(
            "the cluster runs release {release} of Ledgerline, and its commands and agents must speak {protocols}"
        );
        link.recv_from_any_release::<u8>().await?;
        link.send_to_any_release(&Err::<(), _>(why + ", as that release does")).await?;
        return Err(refusal("the peer is of another release"));
    } else if !link.has_agreed() {
        return Ok(Some((Service::Http, link)));
    }
    let service: Service = link.recv(OPENING_FRAME_LIMIT).await?;
    let verdict = service.admits(&link.peer);
    link.send(&verdict).await?;
    verdict.map_err(|why| refusal(&why))?;
    Ok(Some((service, link)))
}

fn buffered(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket::tune((&socket).into())?;
    Ok(BufReader::with_capacity(32 << 10, socket))
}

fn explain(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => {
            refusal("it is not a machine of the cluster that these credentials are for: check the address and the file")
        }
        _ => error,
    }
}

fn refusal(why: &str) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, why)
}

impl AsyncRead for Link {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        // Peers send no TLS close_notify, since every message has a length. rustls would report that as the error.
        Pin::new(&mut self.stream).poll_read(cx, buffer).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => io::Error::new(ErrorKind::UnexpectedEof, "the connection was closed"),
            _ => error,
        })
    }
}

impl AsyncWrite for Link {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELEASE: &str = Build::COMPILED.release;

    async fn listen() -> (Credentials, TcpListener, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        (Credentials::new_cluster().unwrap().issue(Role::Machine).unwrap(), listener, address)
    }

    #[tokio::test]
    async fn a_client_of_another_release_is_told_the_clusters() {
        let (machine, listener, address) = listen().await;
        let mut config = machine.client_config().unwrap();
        tokio::spawn(async move { serve(listener, &machine, |_, _| async { Ok(()) }).await });
        for offered in
            [&["ledgerline"][..], &["ledgerline/0.6.1", "ledgerline"], &["ledgerline/protocol-99", "ledgerline"]]
        {
            config.alpn_protocols = offered.iter().map(|name| name.as_bytes().to_vec()).collect();
            let socket = TcpStream::connect(address).await.unwrap();
            let mut stream =
                TlsConnector::from(Arc::new(config.clone())).connect(tls::any_server(), socket).await.unwrap();
            // `Service::Client`, as 0.1.0 sends it.
            stream.write_all(&[2, 1, 0, 0, 0, 3]).await.unwrap();
            let mut reply = Vec::new();
            let _ = stream.read_to_end(&mut reply).await;
            assert_eq!(reply[0], 2);
            let verdict: Result<(), String> = postcard::from_bytes(&reply[frame::HEADER_BYTES..]).unwrap();
            assert!(verdict.unwrap_err().contains(&format!("release {RELEASE}")));
        }
    }

    #[tokio::test]
    async fn a_cluster_of_the_first_release_is_refused_though_it_admits_anyone() {
        let (machine, listener, address) = listen().await;
        let mut config = machine.server_config().unwrap();
        config.alpn_protocols = vec![b"ledgerline".to_vec()];
        tokio::spawn(async move {
            let mut stream = TlsAcceptor::from(Arc::new(config)).accept(listener.accept().await?.0).await?;
            stream.read_exact(&mut [0; 6]).await?;
            stream.write_all(&[2, 1, 0, 0, 0, 0]).await?;
            stream.flush().await
        });
        let error = Dialer::new(&machine).unwrap().dial(address, Service::Client).await.err().unwrap();
        assert_eq!(error.kind(), ErrorKind::PermissionDenied);
        assert!(error.to_string().contains("release 0.1.0") && error.to_string().contains(RELEASE), "{error}");
    }
}
