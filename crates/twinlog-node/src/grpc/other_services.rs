//! Passes a request to the services that tonic implements: `Admin`, health and reflection.

use std::{future::poll_fn, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use h2::{RecvStream, server::SendResponse};
use http::{Request, Response};
use http_body::{Body as _, Frame};
use http_body_util::{BodyExt, StreamBody};
use tonic::{Status, codegen::Service, service::Routes};
use twinlog_net::Permission;
use twinlog_proto::limits::MAX_REPLY_BYTES;

use super::{
    caller::{ClientConnection, StreamReservation},
    framing::{ChunkSource, attach_charge},
    origin::check_admin_release,
    writer::{MessageWriter, StreamClosed, refuse_request},
};
use crate::{
    access::get_admin_permission,
    budget::{Budget, ClientBudgets, Priority},
};

const READ_REPLICA_PATH: &str = "/twinlog.v1.Admin/ReadReplica";
/// About what a large page takes. It fits into the part of the smallest buffer that subscriptions cannot take.
const REPLICA_PAGE_BYTES: usize = MAX_REPLY_BYTES / 2 * 3;
const RESERVATION_RETRY_DELAY: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub(super) struct OtherServices {
    routes: Routes,
    /// The `Admin` service for the roles that may only see the status.
    status_routes: Routes,
    budgets: Arc<ClientBudgets>,
}

impl OtherServices {
    pub fn new(routes: Routes, status_routes: Routes, budgets: Arc<ClientBudgets>) -> Self {
        Self { routes, status_routes, budgets }
    }

    /// The checks precede decoding, so a client cannot make the node buffer an operator's large message.
    fn admit_request(
        &self,
        connection: &ClientConnection,
        request: &Request<RecvStream>,
    ) -> Result<(&Routes, Option<StreamReservation>), Status> {
        let path = request.uri().path();
        if path.starts_with("/grpc.reflection.") {
            return Ok((&self.routes, Some(connection.admit_reflection_stream()?)));
        }
        let Some(method) = path.strip_prefix("/twinlog.v1.Admin/") else {
            return Ok((&self.routes, Some(connection.admit_health_stream()?)));
        };
        let permission_result = connection.get_info().check_permission(get_admin_permission(method));
        permission_result.map_err(|error| Status::permission_denied(format!("not applied: {error}")))?;
        check_admin_release(request.headers())?;
        if connection.get_info().check_permission(Permission::Inspect).is_ok() {
            // An operator must reach a node whose buffers are full.
            return Ok((&self.routes, None));
        }
        Ok((&self.status_routes, Some(connection.admit_reflection_stream()?)))
    }
}

/// Refuses `request`, or starts the task that serves it.
pub(super) fn serve_other_request(
    services: &OtherServices,
    connection: &ClientConnection,
    mut request: Request<RecvStream>,
    mut response: SendResponse<Bytes>,
) {
    request.extensions_mut().insert(connection.get_info().clone());
    match services.admit_request(connection, &request) {
        Ok((routes, _)) if request.uri().path() == READ_REPLICA_PATH => {
            let budget = services.budgets.get_address_budget(connection.get_info().remote_address.ip());
            drop(tokio::spawn(read_replica(routes.clone(), budget, request, response)))
        }
        Ok((routes, reservation)) => {
            drop(tokio::spawn(call_service(routes.clone(), reservation.map(Arc::new), request, response)))
        }
        Err(error) => refuse_request(&mut response, error),
    }
}

/// Waits until `budget` admits the page.
async fn read_replica(
    services: Routes,
    budget: Arc<Budget>,
    request: Request<RecvStream>,
    mut response: SendResponse<Bytes>,
) -> Result<(), StreamClosed> {
    loop {
        if let Ok(_charge) = budget.reserve_bytes(Priority::ReadReply, REPLICA_PAGE_BYTES) {
            return call_service(services, Some(StreamReservation::Charge { _charge }.into()), request, response).await;
        }
        tokio::select! {
            () = tokio::time::sleep(RESERVATION_RETRY_DELAY) => {}
            _ = poll_fn(|context| response.poll_reset(context)) => return Err(StreamClosed),
        }
    }
}

async fn call_service(
    mut services: Routes,
    reservation: Option<Arc<StreamReservation>>,
    request: Request<RecvStream>,
    mut response: SendResponse<Bytes>,
) -> Result<(), StreamClosed> {
    let request = request
        .map(|mut body| StreamBody::new(stream::poll_fn(move |context| body.poll_chunk(context)).map_ok(Frame::data)));
    let (head, mut body) = tokio::select! {
        Ok(result) = services.call(request) => result.into_parts(),
        _ = poll_fn(|context| response.poll_reset(context)) => return Err(StreamClosed),
    };
    let stream = response.send_response(Response::from_parts(head, ()), body.is_end_stream())?;
    let mut writer = MessageWriter::new(stream, Budget::new_unlimited());
    loop {
        let Some(Ok(frame)) = writer.run_until_closed(body.frame()).await? else { return Ok(()) };
        match frame.into_data().map_err(Frame::into_trailers) {
            Ok(bytes) => writer.queue_bytes(attach_charge(bytes, reservation.clone())),
            Err(trailers) => return writer.send_trailers(trailers.unwrap_or_default()),
        }
        while writer.has_unsent_bytes() {
            writer.send_chunk().await?;
        }
    }
}
